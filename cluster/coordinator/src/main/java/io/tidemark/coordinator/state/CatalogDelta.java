package io.tidemark.coordinator.state;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.User;
import io.tidemark.plan.source.FileList;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog as its difference from an earlier one. The log holds these, and so does a snapshot,
 * since whole copies of each readable epoch's catalog would not fit in memory.
 *
 * @param own the catalog with only those relations, builds, users, grants and versions that are new
 * @param ungranted the grantees of the earlier catalog that this one lacks
 * @param unlisted the relations whose lists of privileges it lacks
 * @param keepsSchemas whether its schemas and default privileges are the earlier ones
 * @param access null in what releases up to 0.6.0 stored, which have it in the two before and in
 *     {@code own}
 */
public record CatalogDelta(
    Catalog own,
    List<Run> relations,
    List<Run> builds,
    List<Run> users,
    List<Grantee> ungranted,
    List<RelationId> unlisted,
    boolean keepsSchemas,
    @Nullable AccessDelta access) {
  private static final int OWN = -1;

  /** So many items in a row, from a position in the earlier list or else from {@code own}. */
  record Run(int from, int count) {}

  /** Returns the differences that lead from the first of some catalogs through all the others. */
  static List<CatalogDelta> along(List<Catalog> path) {
    return IntStream.range(1, path.size())
        .mapToObj(i -> between(path.get(i - 1), path.get(i)))
        .toList();
  }

  private static CatalogDelta between(Catalog earlier, Catalog later) {
    List<Relation> relations = new ArrayList<>();
    List<Build> builds = new ArrayList<>();
    List<User> users = new ArrayList<>();
    List<Run> relationRuns =
        split(earlier.userRelations(), later.userRelations(), Relation::id, relations);
    List<Run> buildRuns = split(earlier.builds(), later.builds(), Build::id, builds);
    List<Run> userRuns = split(earlier.users(), later.users(), User::name, users);
    SortedMap<Grantee, List<RelationId>> granted = new TreeMap<>(later.granted());
    granted
        .entrySet()
        .removeIf(each -> each.getValue().equals(earlier.granted().get(each.getKey())));
    SortedMap<RelationId, List<RelationId>> versions = new TreeMap<>(later.earlierVersions());
    versions.keySet().removeAll(earlier.earlierVersions().keySet());
    return new CatalogDelta(
        new Catalog(
            later.version(),
            later.nextId(),
            withLists(relations, earlier, FileList::since),
            builds,
            users,
            later.suspended(),
            granted,
            later.failedOperators(),
            later.heldOperators(),
            versions,
            later.clusterVersion(),
            later.backups(),
            later.timeResets(),
            Access.INITIAL),
        relationRuns,
        buildRuns,
        userRuns,
        AccessDelta.missing(earlier.granted(), later.granted()),
        List.of(),
        true,
        AccessDelta.between(earlier.access(), later.access()));
  }

  Catalog after(Catalog earlier) {
    SortedMap<Grantee, List<RelationId>> granted = earlier.granted();
    if (!ungranted.isEmpty() || !own.granted().isEmpty()) {
      granted = new TreeMap<>(granted);
      ungranted.forEach(granted::remove);
      granted.putAll(own.granted());
    }
    List<Relation> all =
        join(
            earlier.userRelations(),
            withLists(own.userRelations(), earlier, FileList::after),
            relations);
    SortedMap<RelationId, List<RelationId>> versions = new TreeMap<>(earlier.earlierVersions());
    versions.putAll(own.earlierVersions());
    versions.keySet().retainAll(all.stream().map(Relation::id).collect(Collectors.toSet()));
    return new Catalog(
        own.version(),
        own.nextId(),
        all,
        join(earlier.builds(), own.builds(), builds),
        join(earlier.users(), own.users(), users),
        own.suspended(),
        granted,
        own.failedOperators(),
        own.heldOperators(),
        versions.equals(earlier.earlierVersions()) ? earlier.earlierVersions() : versions,
        own.clusterVersion(),
        own.backups(),
        own.timeResets(),
        access == null ? accessOfOldRecord(earlier.access()) : access.after(earlier.access()));
  }

  /** Combines the sources' lists of files with those that they have in the earlier catalog. */
  private static List<Relation> withLists(
      List<Relation> relations, Catalog earlier, BinaryOperator<FileList> combine) {
    return relations.stream()
        .map(each ->
            each instanceof Relation.Source source
                    && source.files() != null
                    && earlier.find(source.id()).orElse(null) instanceof Relation.Source old
                    && old.files() != null
                ? source.withFiles(combine.apply(source.files(), old.files()))
                : each)
        .toList();
  }

  private Access accessOfOldRecord(Access earlier) {
    return (keepsSchemas ? earlier : own.access().withRelations(earlier.relations()))
        .after(unlisted, Map.of())
        .listing(own.access().relations());
  }

  /** Returns where the items of a later list come from, and adds those that are new to a list. */
  static <T> List<Run> split(List<T> earlier, List<T> later, Function<T, ?> key, List<T> own) {
    Map<Object, Integer> positions = new HashMap<>();
    for (int i = 0; i < earlier.size(); i++) {
      positions.put(key.apply(earlier.get(i)), i);
    }
    List<Run> runs = new ArrayList<>();
    for (T item : later) {
      int from = positions.getOrDefault(key.apply(item), OWN);
      if (from == OWN || !item.equals(earlier.get(from))) {
        from = OWN;
        own.add(item);
      }
      Run last = runs.isEmpty() ? null : runs.getLast();
      if (last != null && from == (last.from == OWN ? OWN : last.from + last.count)) {
        runs.set(runs.size() - 1, new Run(last.from, last.count + 1));
      } else {
        runs.add(new Run(from, 1));
      }
    }
    return runs;
  }

  static <T> List<T> join(List<T> earlier, List<T> own, List<Run> runs) {
    if (runs.equals(List.of(new Run(0, earlier.size())))) {
      return earlier;
    }
    Iterator<T> added = own.iterator();
    List<T> all = new ArrayList<>();
    for (Run run : runs) {
      for (int i = 0; i < run.count; i++) {
        all.add(run.from == OWN ? added.next() : earlier.get(run.from + i));
      }
    }
    return List.copyOf(all);
  }
}
