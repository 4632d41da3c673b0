package io.tidemark.coordinator.epochs;

import io.tidemark.connectors.SourceMonitor.Cleanup;

/**
 * Finds the times in which no leader saw a topic's settings, so that they may have been anything.
 */
final class SettingsWatch {
  private long firstSeenMillis;
  private long seenMillis;
  private long unwatchedMillis;
  private long inheritedMillis = -1;
  private boolean hasBridged;

  /** Notes that the settings were seen at a wall time. */
  void see(long millis) {
    if (firstSeenMillis == 0) {
      firstSeenMillis = millis;
    } else if (areApart(seenMillis, millis)) {
      unwatchedMillis = millis;
    }
    seenMillis = millis;
  }

  /**
   * Returns the end of the latest such time, which is {@link Long#MAX_VALUE} while it lasts, or 0.
   *
   * @param committedMillis when the topic was last seen by the latest commit. Only the first call's
   *     counts, which tells of the time before this watch.
   */
  long unwatchedMillis(long committedMillis, long nowMillis) {
    inheritedMillis = inheritedMillis < 0 ? committedMillis : inheritedMillis;
    if (firstSeenMillis != 0 && !hasBridged) {
      hasBridged = true;
      if (areApart(inheritedMillis, firstSeenMillis)) {
        unwatchedMillis = Math.max(unwatchedMillis, firstSeenMillis);
      }
    }
    unwatchedMillis = Math.min(unwatchedMillis, nowMillis);
    return areApart(hasBridged ? seenMillis : inheritedMillis, nowMillis)
        ? Long.MAX_VALUE
        : unwatchedMillis;
  }

  /** A clock that was set back hides how much time has passed. */
  private static boolean areApart(long millis, long otherMillis) {
    return Math.abs(otherMillis - millis) > Cleanup.LASTS.toMillis();
  }
}
