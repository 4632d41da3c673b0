package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.EpochPlan;

/**
 * Decides how much history new views take in each epoch. They get the time that live events leave,
 * and none while those catch up. If those gain no ground, freshness is lost anyway, and builds go
 * on.
 */
final class BackfillPacing {

  private enum Live {
    LEVEL,
    CATCHING_UP,
    OVERLOADED
  }

  private Live live = Live.LEVEL;
  private long gainedNanos;
  private long lapStartNanos;
  private long lapStartMillis;
  private int events = PlacementLimits.LEAST_BACKFILL_EVENTS;
  private int shards = PlacementLimits.FIRST_BACKFILL_SHARDS;

  /** Takes note of how far ingest is behind, or of 0 if it is not. */
  void trailing(long millis, long nowNanos) {
    if (millis == 0) {
      live = Live.LEVEL;
      return;
    }
    if (live == Live.LEVEL) {
      events = Math.max(PlacementLimits.LEAST_BACKFILL_EVENTS, events / 2);
    }
    if (live == Live.LEVEL || nowNanos - lapStartNanos >= PlacementLimits.LAP_NANOS) {
      if (live == Live.LEVEL || millis <= lapStartMillis - PlacementLimits.GAIN_MILLIS_PER_LAP) {
        gainedNanos = nowNanos;
      }
      lapStartNanos = nowNanos;
      lapStartMillis = millis;
    }
    boolean lasting =
        nowNanos - gainedNanos > PlacementLimits.LONGEST_YIELD_NANOS
            || millis >= PlacementLimits.HOPELESS_MILLIS;
    live = lasting ? Live.OVERLOADED : Live.CATCHING_UP;
  }

  /** Returns whether live events are behind and gaining ground, so that other work should wait. */
  boolean yields() {
    return live == Live.CATCHING_UP;
  }

  /** Returns the {@linkplain EpochPlan.Replay#budget budget} of each replay. */
  int replayBudget() {
    return live == Live.CATCHING_UP ? 0 : events;
  }

  /** Returns how many shards of stored tables a new view loads in one epoch. */
  int shardsPerLoad() {
    return live == Live.CATCHING_UP ? 0 : shards;
  }

  /** Learns from an epoch that all members sealed this long after its barrier. */
  void observe(long tookNanos, EpochPlan plan, long backlogTargetNanos) {
    int budget = plan.replayBudget();
    // Steps start from the epoch's own budget, or each epoch in flight would repeat the same one.
    if (budget > 0) {
      int next =
          tookNanos > PlacementLimits.BACKFILL_SEAL_NANOS
              ? Math.min(events, budget * 3 / 4)
              : Math.max(events, budget * 3 / 2);
      events =
          Math.clamp(
              next, PlacementLimits.LEAST_BACKFILL_EVENTS, PlacementLimits.MOST_BACKFILL_EVENTS);
    } else if (plan.loads().isEmpty()) {
      events = PlacementLimits.LEAST_BACKFILL_EVENTS;
    }

    // Under overload every epoch is as long as a backlog's may be, with or without a load.
    long limitNanos = (live == Live.OVERLOADED ? 2 : 1) * backlogTargetNanos;
    if (plan.loads().isEmpty()) {
      shards = PlacementLimits.FIRST_BACKFILL_SHARDS;
    } else if (tookNanos > limitNanos) {
      shards = Math.max(1, shards / 2);
    } else if (tookNanos < limitNanos / 2) {
      shards =
          Math.min(
              PlacementLimits.MOST_BACKFILL_SHARDS, shards * (tookNanos < limitNanos / 8 ? 4 : 2));
    }
  }
}
