package io.tidemark.protocol;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.ViewError;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * What the commit record of an epoch says about it.
 *
 * @param timeMicros never falls, so it stays ahead after a clock that jumped has come back
 * @param wallMillis the leader's time of day at the commit, to compare the sources' progress with
 */
public record CommittedEpoch(
    Stamp stamp,
    long timeMicros,
    long wallMillis,
    long catalogVersion,
    SortedMap<RelationId, SourceProgress> sources,
    SortedMap<RelationId, BuildProgress> builds,
    List<ViewError> errors) {
  public static final CommittedEpoch ORIGIN =
      new CommittedEpoch(
          Stamp.ORIGIN,
          0,
          0,
          Catalog.EMPTY.version(),
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          List.of());

  public long epoch() {
    return stamp.epoch();
  }
}
