package io.tidemark.coordinator.epochs;

import io.tidemark.protocol.ToCoordinator.Strain;
import java.time.Duration;

/**
 * Sizes epochs by how long workers take over them. What does not fit waits in the source, so a
 * backlog is committed in small epochs and memory stays bounded.
 */
public final class Pacing {
  private static final long TARGET_NANOS = Duration.ofMillis(400).toNanos();
  private static final int MIN_EVENTS = 2_000;
  private static final int MAX_EVENTS = 400_000;
  private static final int TRICKLE_EVENTS = 1;
  private static final double SHORT_DISK_SHARE = 0.1;
  private static final int FIRST_SHARDS = 4;

  private int eventsPerLane = 50_000;
  private int shardsPerLoad = FIRST_SHARDS;

  /** Sources slow down as memory or disks run short, but epochs go on: only commits free either. */
  int eventsPerLane(Strain worst) {
    double room =
        Math.clamp(
            Math.min(1 - worst.memoryPressure(), worst.freeDiskShare() / SHORT_DISK_SHARE), 0, 1);
    return Math.max(TRICKLE_EVENTS, (int) (eventsPerLane * room * room));
  }

  /** Returns how many shards of stored tables a new view loads in one epoch. */
  int shardsPerLoad() {
    return shardsPerLoad;
  }

  /** Learns from an epoch that all members sealed this long after its barrier. */
  void observe(long tookNanos, int mostEvents, boolean loaded) {
    if (tookNanos > TARGET_NANOS) {
      if (mostEvents > 0) {
        eventsPerLane = Math.max(MIN_EVENTS, Math.min(eventsPerLane, mostEvents * 3 / 4));
      }
    } else if (mostEvents >= eventsPerLane * 3 / 4) {
      eventsPerLane = Math.min(MAX_EVENTS, eventsPerLane * 3 / 2);
    }
    if (!loaded) {
      shardsPerLoad = FIRST_SHARDS;
    } else if (tookNanos > TARGET_NANOS) {
      shardsPerLoad = Math.max(1, shardsPerLoad / 2);
    } else if (tookNanos < TARGET_NANOS / 2) {
      shardsPerLoad = Math.min(1 << 16, shardsPerLoad * 2);
    }
  }
}
