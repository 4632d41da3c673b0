package io.tidemark.coordinator.builds;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells when one new view is slower than its input, so that its build would never end. It lasts for
 * one generation.
 */
final class BackfillRace {
  /** One burst can fall into two laps. */
  private static final int LOST_LAPS = 3;

  private static final long LAP_NANOS = PlacementLimits.HOPELESS_MILLIS * 1_000_000 / LOST_LAPS;

  private final Loss toReaders = new Loss();
  private final Loss toEnds = new Loss();
  private final Loss stored = new Loss();
  private @Nullable Gap last;
  private long lastStoredBytes;
  private long lapNanos;
  private boolean hasMetReaders;

  /** How many events a view is behind the live readers at some time, and behind the logs' ends. */
  record Gap(long nanos, long toReaders, long toEnds) {}

  /** How far one distance has grown since the race began. */
  private static final class Loss {
    long total;
    private long worst;

    /** The laps that have ended worse than all before, since one last ended without a loss. */
    private int laps;

    /** Ends a lap, and returns whether the distance keeps growing. */
    boolean endLap(boolean counts) {
      if (total <= 0 || !counts) {
        laps = 0;
        worst = Math.max(0, total);
      } else if (total > worst) {
        worst = total;
        return ++laps >= LOST_LAPS;
      }
      return false;
    }
  }

  /**
   * Takes note of a commit, and returns whether the view keeps losing ground. A long backfill
   * outlasts a peak as long as it keeps some of what it has gained, and any outlasts a burst.
   *
   * @param now null while that is unknown, or all backfills give way to live events
   * @param storedBytes its stored input if it has all its history, and otherwise 0
   */
  boolean isLost(@Nullable Gap now, long storedBytes) {
    if (now != null && last != null) {
      lapNanos += now.nanos - last.nanos;
      toReaders.total += now.toReaders - last.toReaders;
      toEnds.total += now.toEnds - last.toEnds;
      stored.total = lastStoredBytes == 0 ? 0 : stored.total + storedBytes - lastStoredBytes;
    }
    last = now;
    lastStoredBytes = storedBytes;
    hasMetReaders |= now != null && now.toReaders <= 0;
    if (lapNanos < LAP_NANOS) {
      return false;
    }
    boolean trailsReaders = toReaders.endLap(!hasMetReaders);
    boolean trailsEnds = toEnds.endLap(!hasMetReaders);
    boolean inputGrows = stored.endLap(true);
    lapNanos %= LAP_NANOS;
    hasMetReaders = false;
    // Readers that work a backlog off outrun the logs, and overloaded ones fall behind those.
    return inputGrows || (trailsReaders && trailsEnds);
  }

  /** Returns null while a log cannot be seen. */
  static @Nullable Gap gapOf(
      SourceWatch watch, BackfillProgress progress, CommittedEpoch epoch, long nowNanos) {
    long toReaders = 0;
    long toEnds = 0;
    for (Map.Entry<RelationId, long[]> own : progress.offsets().entrySet()) {
      SourceProgress live = epoch.sources().get(own.getKey());
      SourceMonitor.Found log = watch.found(own.getKey());
      if (live == null || log == null || watch.obstacle(own.getKey()) != null) {
        return null;
      }
      toReaders += Offsets.total(live.offsets()) - Offsets.total(own.getValue());
      toEnds += Offsets.total(log.ends()) - Offsets.total(own.getValue());
    }
    return new Gap(nowNanos, toReaders, toEnds);
  }
}
