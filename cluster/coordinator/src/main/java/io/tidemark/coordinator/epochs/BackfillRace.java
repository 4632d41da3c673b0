package io.tidemark.coordinator.epochs;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.placement.PlacementLimits;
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
  private static final long PATIENCE_NANOS = PlacementLimits.HOPELESS_MILLIS * 1_000_000;

  private final SourceWatch watch;
  private @Nullable Gap last;

  /** What the gap has grown by while the view could read: in all, and up to the present lap. */
  private Gap lost = Gap.NONE;

  private Gap lostBeforeLap = Gap.NONE;
  private boolean inputHasGrownAllLap = true;
  private boolean hasMetReaders;

  /** How many events a view is behind the live readers at some time, and behind the logs' ends. */
  private record Gap(long nanos, long toReaders, long toEnds) {
    static final Gap NONE = new Gap(0, 0, 0);

    Gap plus(int sign, Gap other) {
      return new Gap(
          nanos + sign * other.nanos,
          toReaders + sign * other.toReaders,
          toEnds + sign * other.toEnds);
    }

    /** Readers that work a backlog off outrun the logs, and overloaded ones fall behind those. */
    boolean isLoss() {
      return toReaders > 0 && toEnds > 0;
    }
  }

  BackfillRace(SourceWatch watch) {
    this.watch = watch;
  }

  /**
   * Takes note of a commit, and returns whether the view has lost ground for a whole lap. A long
   * backfill outlasts a peak, as long as it keeps some of what it has gained.
   *
   * @param mayRead false while all backfills give way to live events
   * @param inputGrows whether it has all its history, but ever more stored input
   */
  boolean isLost(
      BackfillProgress progress,
      CommittedEpoch epoch,
      boolean mayRead,
      boolean inputGrows,
      long nowNanos) {
    Gap now = mayRead ? gapOf(progress, epoch, nowNanos) : null;
    if (now != null && last != null) {
      lost = lost.plus(1, now).plus(-1, last);
    }
    last = now;
    inputHasGrownAllLap &= inputGrows;
    hasMetReaders |= now != null && now.toReaders <= 0;
    Gap lap = lost.plus(-1, lostBeforeLap);
    if (lap.nanos < PATIENCE_NANOS) {
      return false;
    }
    boolean isLost = inputHasGrownAllLap || (lap.isLoss() && lost.isLoss() && !hasMetReaders);
    lostBeforeLap = lost;
    inputHasGrownAllLap = true;
    hasMetReaders = false;
    return isLost;
  }

  /** Returns null while a log cannot be seen. */
  private @Nullable Gap gapOf(BackfillProgress progress, CommittedEpoch epoch, long nowNanos) {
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
