package io.tidemark.dataflow.logged;

import com.google.common.math.LongMath;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Timestamps;

/**
 * Frees a log and its index. It takes the oldest chunks once the watermark has passed them, trims
 * the lists of their rows, and logs again the rows that are still in those.
 *
 * <p>Some rows may stay for ever, or lie far ahead, so it works only while they are at most a third
 * of the log. Then it logs at most half a row again for each new one.
 */
final class LogCleaner {
  /** A chunk holds up those behind it, so it waits for no row further beyond the watermark. */
  private static final long PATIENCE_MICROS = 600 * Timestamps.MICROS_PER_SECOND;

  /** So many rows for each new one need no budget, which keeps up with any input. */
  private static final int FREE_ROWS_PER_ROW = 3;

  private final Shape shape;
  private final Arrivals arrivals;
  private final Indexer indexer;
  private final ChunkLog.Page page = new ChunkLog.Page();
  private final StringList lasting = new StringList();
  private final StringList unripe = new StringList();
  private long[] firstTimes = {};

  LogCleaner(Shape shape, Arrivals arrivals, Indexer indexer) {
    this.shape = shape;
    this.arrivals = arrivals;
    this.indexer = indexer;
  }

  /** Returns when a chunk is ripe, given the time of its latest row. */
  static long ripeMicros(long latest, long watermark) {
    return Math.min(latest, LongMath.saturatedAdd(watermark, PATIENCE_MICROS));
  }

  void clean(ChunkLog log, WindowIndex index, int newRows, TurnBudget budget) {
    long horizon = LongMath.saturatedSubtract(index.watermark, shape.reach.spanMicros());
    long end = log.end;
    long freeRows = (long) FREE_ROWS_PER_ROW * newRows;
    if (!isDue(log, index, end, horizon)) {
      return;
    }
    budget.beginTurn();
    while (isDue(log, index, end, horizon) && (freeRows > 0 || budget.isLeft())) {
      takeRipe(log, index, end, horizon);
      if (page.strings.size > 0) {
        keepUseful(log, index, horizon);
        freeRows -= page.strings.size;
        if (freeRows < 0) {
          budget.pay((long) Long.BYTES * page.strings.size);
        }
      }
    }
    index.repack();
  }

  private static boolean isDue(ChunkLog log, WindowIndex index, long end, long horizon) {
    return log.first < end
        && index.firstRipeMicros < horizon
        && log.otherRows >= 2 * log.lastingRows;
  }

  /** Moves chunks from the log to the page. */
  private void takeRipe(ChunkLog log, WindowIndex index, long end, long horizon) {
    page.clear();
    while (log.first < end && !page.isFull()) {
      log.read(log.first, page);
      if (page.ripeMicros() >= horizon) {
        index.firstRipeMicros = page.ripeMicros();
        break;
      }
      page.accept();
      log.dropFirst(page);
    }
  }

  private void keepUseful(ChunkLog log, WindowIndex index, long horizon) {
    var _ = arrivals.read(page.strings);
    arrivals.locate(index, false);
    firstTimes = Scratch.atLeast(firstTimes, arrivals.groupCount);
    for (int group = 0; group < arrivals.groupCount; group++) {
      indexer.fetch(group);
      firstTimes[group] = indexer.trim(index, group);
    }
    // A join that looks back keeps its last marked row, but not the others that follow that.
    boolean keepsUnseen = !(shape.reach instanceof Reach.Matched matched && matched.looksBack());
    long latest = Long.MIN_VALUE;
    lasting.clear();
    unripe.clear();
    for (int row = 0; row < page.strings.size; row++) {
      int group = arrivals.groups[row];
      long time = arrivals.times[row];
      if (time > ripeMicros(time, index.watermark)) {
        lasting.add(page.strings, row);
      } else if (time >= horizon) {
        unripe.add(page.strings, row);
        latest = Math.max(latest, time);
      } else if (group >= 0 && time >= firstTimes[group] && (keepsUnseen || arrivals.isSeen(row))) {
        lasting.add(page.strings, row);
      }
    }
    log.addAgain(lasting, ChunkLog.LASTING);
    log.addAgain(unripe, latest);
  }
}
