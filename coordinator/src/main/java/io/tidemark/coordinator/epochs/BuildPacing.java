package io.tidemark.coordinator.epochs;

import io.tidemark.protocol.EpochPlan;
import java.time.Duration;

/**
 * Decides how much history new views take in each epoch. They get the time that live events leave,
 * and none while those catch up. If those gain no ground, freshness is lost anyway, and builds go
 * on.
 */
final class BuildPacing {
  /** Less than a backlog may take, so that a failure during a build finds the tables fresh. */
  private static final long TARGET_NANOS = Duration.ofMillis(250).toNanos();

  private static final long LONGEST_YIELD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LAP_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long GAIN_MILLIS_PER_LAP = 500;

  /** Live events that trail this far will not be fresh soon, whatever builds do. */
  private static final long HOPELESS_MILLIS = 60_000;

  private static final int LEAST_EVENTS = 8_000;
  private static final int MOST_EVENTS = 400_000;
  private static final int FIRST_SHARDS = 4;
  private static final int MOST_SHARDS = 1 << 16;

  private enum Live {
    LEVEL,
    CATCHING_UP,
    OVERLOADED
  }

  private Live live = Live.LEVEL;
  private long gainedNanos;
  private long lapStartNanos;
  private long lapStartMillis;
  private int events = LEAST_EVENTS;
  private int shards = FIRST_SHARDS;

  /** Takes note of how far ingest is behind, or of 0 if it is not. */
  void trailing(long millis, long nowNanos) {
    if (millis == 0) {
      live = Live.LEVEL;
      return;
    }
    if (live == Live.LEVEL) {
      events = Math.max(LEAST_EVENTS, events / 2);
    }
    if (live == Live.LEVEL || nowNanos - lapStartNanos >= LAP_NANOS) {
      if (live == Live.LEVEL || millis <= lapStartMillis - GAIN_MILLIS_PER_LAP) {
        gainedNanos = nowNanos;
      }
      lapStartNanos = nowNanos;
      lapStartMillis = millis;
    }
    boolean lasting = nowNanos - gainedNanos > LONGEST_YIELD_NANOS || millis >= HOPELESS_MILLIS;
    live = lasting ? Live.OVERLOADED : Live.CATCHING_UP;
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
    int budget =
        plan.feeds().stream()
            .flatMap(feed -> feed.replays().stream())
            .mapToInt(EpochPlan.Replay::budget)
            .max()
            .orElse(0);
    // Steps start from the epoch's own budget, or each epoch in flight would repeat the same one.
    if (budget > 0) {
      int next =
          tookNanos > TARGET_NANOS
              ? Math.min(events, budget * 3 / 4)
              : Math.max(events, budget * 3 / 2);
      events = Math.clamp(next, LEAST_EVENTS, MOST_EVENTS);
    } else if (plan.loads().isEmpty()) {
      events = LEAST_EVENTS;
    }

    // Under overload every epoch is as long as a backlog's may be, with or without a load.
    long limitNanos = (live == Live.OVERLOADED ? 2 : 1) * backlogTargetNanos;
    if (plan.loads().isEmpty()) {
      shards = FIRST_SHARDS;
    } else if (tookNanos > limitNanos) {
      shards = Math.max(1, shards / 2);
    } else if (tookNanos < limitNanos / 2) {
      shards = Math.min(MOST_SHARDS, shards * (tookNanos < limitNanos / 8 ? 4 : 2));
    }
  }
}
