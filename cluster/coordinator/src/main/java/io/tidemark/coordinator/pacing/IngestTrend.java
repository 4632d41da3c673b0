package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;

/**
 * Tells whether ingest keeps up, is behind but gaining ground, or has lost its freshness anyway.
 */
final class IngestTrend {

  private enum Live {
    LEVEL,
    CATCHING_UP,
    OVERLOADED
  }

  private Live live = Live.LEVEL;
  private long gainedNanos;
  private long lapStartNanos;
  private long lapStartMillis;

  /** Takes note of how far ingest is behind, or of 0 if it is not. */
  void trailing(long millis, long nowNanos) {
    if (millis == 0) {
      live = Live.LEVEL;
      return;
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
  boolean isCatchingUp() {
    return live == Live.CATCHING_UP;
  }
}
