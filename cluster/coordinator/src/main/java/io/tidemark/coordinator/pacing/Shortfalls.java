package io.tidemark.coordinator.pacing;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Knows which sources have not reached the ends that their epochs were paced to. */
final class Shortfalls {
  /** For this long a source whose readers get nothing holds back those that it is read with. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Map<RelationId, Shortfall> sources = new HashMap<>();

  /** Some partitions have stood at these offsets, before their ends, from one time to another. */
  private record Shortfall(List<Integer> partitions, long[] offsets, long sinceNanos, long nanos) {
    boolean isStall() {
      return nanos - sinceNanos > PATIENCE_NANOS;
    }

    boolean holdsAt(long[] now) {
      return partitions.stream().allMatch(p -> now[p] == offsets[p]);
    }
  }

  /** Learns where an epoch that commits has left a source. */
  void observe(
      EpochPlan plan,
      EpochPlan.Feed feed,
      long[] offsets,
      SourceMonitor.@Nullable Found log,
      long nowNanos) {
    Shortfall last = sources.remove(feed.source());
    boolean stands = last != null && last.holdsAt(offsets) && plan.eventBudget() > 0;
    long[] ends = feed.pace() == EpochPlan.Pace.FREE ? null : feed.ends();
    if (last != null && stands && last.isStall()) {
      // What it waited for may be gone from the log.
      if (log == null
          || Offsets.behind(offsets, log.ends()).stream().anyMatch(last.partitions::contains)) {
        sources.put(feed.source(), last);
      }
    } else if (ends != null && !Offsets.behind(offsets, ends).isEmpty()) {
      long sinceNanos = last != null && stands ? last.sinceNanos : nowNanos;
      sources.put(
          feed.source(),
          new Shortfall(Offsets.behind(offsets, ends), offsets, sinceNanos, nowNanos));
    }
  }

  void retain(Set<RelationId> kept) {
    sources.keySet().retainAll(kept);
  }

  /** Returns whether the last epoch that has committed fell short. */
  boolean isShort(RelationId source) {
    return sources.containsKey(source);
  }

  /** Returns whether the partitions that fell short have not moved for too long to wait on. */
  boolean isStalled(RelationId source) {
    Shortfall shortfall = sources.get(source);
    return shortfall != null && shortfall.isStall();
  }
}
