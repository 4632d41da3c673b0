package io.tidemark.dataflow.logged;

import com.google.common.math.LongMath;
import io.tidemark.types.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * A frame with two limits, in rows or in microseconds after the current row. It finds one row's
 * frame from that of the row before.
 */
final class Span {
  /** Whether the frame in fact starts at the partition's first row. */
  final boolean isRunning;

  private final boolean isOfTime;
  private final long first;
  private final long last;
  private final @Nullable Peers peers;

  /** The rows of the frame that was {@linkplain #find found} last. It is never negative in size. */
  int start;

  int end;

  /** Takes the peers, if the order has more than the time to tell them apart. */
  Span(LoggedPlan.Limits limits, @Nullable Peers peers) {
    isRunning = limits.isRunning();
    isOfTime = limits.isOfTime();
    first = limits.first();
    last = limits.last();
    this.peers = isOfTime ? peers : null;
  }

  static long shifted(long time, long micros) {
    return Timestamps.isFinite(time) ? LongMath.saturatedAdd(time, micros) : time;
  }

  /** Turns to another list, or to one whose rows have moved. */
  void reset() {
    start = -1;
  }

  void find(RowList list, int row) {
    if (peers != null) {
      end = start >= 0 && end > row ? end : peers.endOf(list, row);
      start = row;
    } else if (isOfTime) {
      long time = list.time(row);
      int likelyEnd = start < 0 ? row : Math.max(end, row);
      long from = shifted(time, first);
      start = list.seek(RowList.TIME, from, start < 0 ? list.guess(from, row) : start);
      end = Math.max(start, list.after(shifted(time, last), likelyEnd));
    } else {
      start = list.clamp(row + first);
      end = Math.max(start, list.clamp(row + last + 1));
    }
  }
}
