package io.tidemark.coordinator.cuts;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Skew;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.Trail;
import io.tidemark.types.RelationId;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@linkplain Trail trails} of each epoch. No reader waits for another because of one.
 */
public record Trails(AlignmentGate.Causes causes) {
  /** Completes the record of an epoch. */
  public CommittedEpoch addTo(
      CommittedEpoch epoch, CommittedEpoch previous, Catalog catalog, Timings timings) {
    SortedMap<RelationId, SourceProgress> sources = epoch.sources();
    long newestMillis = newestMillis(epoch, catalog, null);
    SortedMap<RelationId, SourceProgress> trailing = new TreeMap<>();
    for (Map.Entry<RelationId, SourceProgress> entry : sources.entrySet()) {
      RelationId source = entry.getKey();
      long limitMillis = shownMillis(epoch, source, entry.getValue()) + timings.alignedMillis();
      if (newestMillis > limitMillis
          && catalog.hasPublishedReader(source)
          && (entry.getValue().newestMillis() < newestMillis
              || newestMillis(epoch, catalog, source) > limitMillis)) {
        SourceProgress before = previous.sources().get(source);
        Trail earlier = before == null ? null : before.trail();
        Skew.Cause cause = causes.at(epoch, catalog, source);
        long sinceMicros =
            earlier == null || earlier.cause().needsStatement()
                ? epoch.timeMicros()
                : Math.min(epoch.timeMicros(), earlier.sinceMicros());
        trailing.put(
            source, entry.getValue().withTrail(new Trail(limitMillis, cause, sinceMicros)));
      }
    }
    if (trailing.isEmpty()) {
      return epoch;
    }
    sources.forEach(trailing::putIfAbsent);
    return epoch.withSources(trailing);
  }

  private static long newestMillis(
      CommittedEpoch epoch, Catalog catalog, @Nullable RelationId excepted) {
    long newest = Long.MIN_VALUE;
    for (Map.Entry<RelationId, SourceProgress> entry : epoch.sources().entrySet()) {
      if (!entry.getKey().equals(excepted) && catalog.hasPublishedReader(entry.getKey())) {
        newest = Math.max(newest, entry.getValue().newestMillis());
      }
    }
    return newest;
  }

  /** Queries read the rows from before a transaction of which only a part has come. */
  private static long shownMillis(CommittedEpoch epoch, RelationId source, SourceProgress own) {
    return epoch.errors().isEmpty()
        ? own.completeMillis()
        : RelationStatus.all(HalfApplied.class, epoch.errors())
            .filter(half -> half.stream().equals(source))
            .mapToLong(HalfApplied::wholeMillis)
            .reduce(own.completeMillis(), Math::min);
  }
}
