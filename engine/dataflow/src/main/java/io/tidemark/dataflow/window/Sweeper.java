package io.tidemark.dataflow.window;

import com.google.common.math.LongMath;
import io.tidemark.types.LongVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Frees the rows of a partition that no change at or after a watermark can reach. What they show
 * stays in the output.
 */
final class Sweeper {
  /** A time at which no partition needs a visit. */
  static final long NEVER = Long.MAX_VALUE;

  private final RowTree tree;
  private final Call[] calls;
  private final int column;
  private final long keptHead;
  private final boolean needsFreedRows;
  private Watermark watermark = new Watermark(Long.MIN_VALUE);

  /** No row before this time comes or goes any more. The key is that of such a time. */
  record Watermark(long micros, byte[] key) {
    Watermark(long micros) {
      this(micros, keyOf(micros));
    }

    private static byte[] keyOf(long micros) {
      byte[] key = new byte[Varints.MAX_BYTES];
      return Arrays.copyOf(key, Varints.write(key, 0, micros));
    }
  }

  /** Takes the column of the time by which the rows rise. */
  Sweeper(RowTree tree, List<Call> calls, int column) {
    this.tree = tree;
    this.calls = calls.toArray(Call[]::new);
    this.column = column;
    keptHead = calls.stream().mapToLong(Call::keptHead).max().orElseThrow();
    needsFreedRows = calls.stream().anyMatch(call -> call.frames().startAtFirstRow());
  }

  void setWatermark(long micros) {
    watermark = new Watermark(micros);
  }

  /**
   * Sweeps the open partition, which has no stale rows, and returns the watermark at which it needs
   * another visit.
   *
   * @param pay takes the bytes of a freed row, and returns whether there is budget for another
   */
  long sweep(IntPredicate pay) {
    long settled = tree.countBefore(watermark.key, false);
    long oldest = tree.endOfFreed(keptHead);
    long open = settled > oldest ? finish(settled) : 0;
    if (open > oldest && !tree.free(keptHead, firstRead(open), pay)) {
      return watermark.micros;
    }
    if (!needsFreedRows && tree.size() > 0 && tree.endOfFreed(0) == tree.size()) {
      tree.remove(0);
    }
    // A watermark that has fallen may lie among the freed rows.
    return nextVisit(Math.max(settled, tree.finalRows()));
  }

  /** Makes those of the settled rows final whose results cannot change, and counts them. */
  private long finish(long settled) {
    long open = settled;
    for (Call call : calls) {
      open = Math.min(open, call.firstOpen(settled, watermark));
    }
    return tree.finishBefore(open);
  }

  private long firstRead(long open) {
    long read = open < tree.size() ? tree.peerStart(open) : open;
    for (Call call : calls) {
      read = Math.min(read, call.firstRead(open, watermark));
    }
    return read;
  }

  /** Changes sweep their partition too, so visits need only clear up after the last one. */
  private long nextVisit(long settled) {
    long oldest = tree.endOfFreed(keptHead);
    if (oldest >= tree.size()) {
      return NEVER;
    }
    long span = 0;
    for (Call call : calls) {
      span = Math.max(span, call.spanMicros(oldest));
    }
    if (span == 0) {
      // Two rows more than are needed are not worth a visit.
      return settled + 2 < tree.size() ? after((settled + tree.size()) / 2, 0) : NEVER;
    }
    long wait = LongMath.saturatedMultiply(2, span);
    for (long position : new long[] {oldest, Math.max(oldest, settled - 1), settled}) {
      long due = position < tree.size() ? after(position, wait) : NEVER;
      if (due > watermark.micros) {
        // Waiting as long as the others lets the partitions of one turn share a list of visits.
        return Math.max(due, LongMath.saturatedAdd(watermark.micros, wait));
      }
    }
    return NEVER;
  }

  /** Returns the first time that lies more than so much after a row's. */
  private long after(long position, long micros) {
    LongVector time = (LongVector) tree.valueAt(position, column);
    return time.isNull(0)
        ? NEVER
        : LongMath.saturatedAdd(LongMath.saturatedAdd(time.values[0], micros), 1);
  }
}
