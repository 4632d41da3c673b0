package io.tidemark.protocol;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.ViewError;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/** What the commit record of an epoch says about it. */
public record CommittedEpoch(
    Stamp stamp,
    long timeMicros,
    long catalogVersion,
    SortedMap<RelationId, SourceProgress> sources,
    SortedMap<RelationId, BuildProgress> builds,
    List<ViewError> errors) {
  public static final CommittedEpoch ORIGIN =
      new CommittedEpoch(
          Stamp.ORIGIN,
          0,
          Catalog.EMPTY.version(),
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          List.of());

  public long epoch() {
    return stamp.epoch();
  }
}
