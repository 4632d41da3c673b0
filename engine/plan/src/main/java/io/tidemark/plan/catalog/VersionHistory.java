package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Says which relations have replaced which; see {@link Catalog#earlierVersions}. */
record VersionHistory(SortedMap<RelationId, List<RelationId>> earlierVersions) {
  /** Far more than a relation has within the life of a pin. */
  private static final int MAX_EARLIER_VERSIONS = 1000;

  /** Returns the history once some relations are gone, and others have taken the places of some. */
  VersionHistory after(Collection<RelationId> gone, Map<RelationId, RelationId> successors) {
    if (successors.isEmpty() && gone.stream().noneMatch(earlierVersions::containsKey)) {
      return this;
    }
    SortedMap<RelationId, List<RelationId>> all = new TreeMap<>(earlierVersions);
    successors.forEach((old, next) ->
        all.put(
            next,
            Stream.concat(Stream.of(old), earlierVersions.getOrDefault(old, List.of()).stream())
                .limit(MAX_EARLIER_VERSIONS)
                .toList()));
    gone.forEach(all::remove);
    return new VersionHistory(all);
  }

  Optional<RelationId> successorOf(RelationId old) {
    return earlierVersions.entrySet().stream()
        .filter(entry -> entry.getValue().contains(old))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
