package io.tidemark.connectors.topic;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.SourceMonitor.Found;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps what a topic's settings have been, and finds the times in which no leader saw them, so that
 * they may have been anything.
 */
final class SettingsWatch {
  private long firstSeenMillis;
  private long seenMillis;
  private long unwatchedMillis;
  private long inheritedMillis = -1;
  private boolean hasBridged;
  private Cleanup last = Cleanup.UNKNOWN;

  /** For each value that {@code delete.retention.ms} has had, until when it may have held. */
  private final SortedMap<Long, Long> retentions = new TreeMap<>();

  /** Notes what a look at the topic has found. */
  void see(Found found) {
    long millis = found.askedMillis();
    heldUntil(last, millis);
    last = found.cleanup();
    heldUntil(last, millis);
    see(millis);
  }

  private void heldUntil(Cleanup settings, long millis) {
    if (settings.known() && settings.compacts()) {
      retentions.put(settings.deleteRetentionMillis(), millis);
    }
  }

  /** Adds the values that earlier leaders have committed. */
  void inherit(SortedMap<Long, Long> committed) {
    committed.forEach(retentions::putIfAbsent);
  }

  /** Returns the values to commit. */
  SortedMap<Long, Long> retentions() {
    return new TreeMap<>(retentions);
  }

  /**
   * Moves on an earlier result. It is noted all the time, since a setting that is raised again
   * brings no delete back. It never lies in the future, where a clock that was ahead would have
   * left it.
   */
  long deletesGoneMillis(long earlierMillis, long nowMillis) {
    return Math.min(nowMillis, Math.max(earlierMillis, deletesGoneMillis(nowMillis)));
  }

  /**
   * Returns the wall time before which deletes may be gone, or 0 if the topic was not seen
   * compacted. The cleaner fixes a delete's end when it first meets it, so a setting that has been
   * raised still holds for the deletes of its time.
   */
  long deletesGoneMillis(long nowMillis) {
    // A clock that was ahead must not keep an old setting in force.
    retentions.replaceAll((_, untilMillis) -> Math.min(untilMillis, nowMillis));
    long goneMillis =
        retentions.entrySet().stream()
            .mapToLong(held -> Math.max(1, Math.min(held.getValue(), nowMillis - held.getKey())))
            .max()
            .orElse(0);
    retentions.values().removeIf(untilMillis -> untilMillis < goneMillis);
    return goneMillis;
  }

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
