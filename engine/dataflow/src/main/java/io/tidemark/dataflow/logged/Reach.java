package io.tidemark.dataflow.logged;

import com.google.common.math.LongMath;
import java.util.List;

/** Which rows of a partition a new row can change, and so which ones must be kept. */
sealed interface Reach {
  /** Returns the first row that may change when one with this time comes in before a row. */
  int firstChanged(RowList list, int before, long time);

  /** Returns the row after the last one that may. */
  int endOfChanged(RowList list, int before, long time);

  /** Returns whether a row can change one with an earlier time. */
  boolean looksAhead();

  /** Drops the rows that are of no use to any row from a watermark on. */
  void trim(RowList list, long watermark);

  /** Returns for how long after the watermark has passed it any row is kept. */
  long spanMicros();

  /** Returns whether no row is kept any longer. */
  default boolean keepsRowsByTime() {
    return false;
  }

  /** The frames of all calls together, which may look both ways, by rows and by time. */
  record Framed(
      boolean isOfTime,
      boolean isRunning,
      long rowsBack,
      long rowsAhead,
      long microsBack,
      long microsAhead)
      implements Reach {
    static Framed of(List<LoggedPlan.Limits> frames) {
      boolean isRunning = frames.stream().anyMatch(LoggedPlan.Limits::isRunning);
      return new Framed(
          frames.stream().anyMatch(LoggedPlan.Limits::isOfTime),
          isRunning,
          // Trees look one row further, and could not do so among the rows of a carry.
          furthest(frames, false, -1) + (isRunning ? 1 : 0),
          furthest(frames, false, 1),
          furthest(frames, true, -1),
          furthest(frames, true, 1));
    }

    private static long furthest(List<LoggedPlan.Limits> frames, boolean ofTime, int sign) {
      return frames.stream()
          .filter(frame -> frame.isOfTime() == ofTime)
          .mapToLong(frame -> Math.max(sign * frame.first(), sign * frame.last()))
          .reduce(0, Math::max);
    }

    @Override
    public boolean keepsRowsByTime() {
      return rowsBack == 0 && rowsAhead == 0;
    }

    @Override
    public int firstChanged(RowList list, int before, long time) {
      int first = list.clamp(before - rowsAhead);
      return isOfTime
          ? Math.min(first, list.seek(RowList.TIME, Span.shifted(time, -microsAhead), before))
          : first;
    }

    @Override
    public int endOfChanged(RowList list, int before, long time) {
      int end = isRunning ? list.end : list.clamp(before + rowsBack);
      return isOfTime ? Math.max(end, list.after(Span.shifted(time, microsBack), list.end)) : end;
    }

    @Override
    public void trim(RowList list, long watermark) {
      if (keepsRowsByTime()) {
        list.head =
            list.seek(RowList.TIME, LongMath.saturatedSubtract(watermark, spanMicros()), list.head);
        return;
      }
      int settled = list.seek(RowList.TIME, watermark, list.head);
      long openTime = LongMath.saturatedSubtract(watermark, microsAhead);
      int open = list.clamp(settled - rowsAhead);
      if (microsAhead > 0) {
        open = Math.min(open, list.seek(RowList.TIME, openTime, settled));
      }
      int needed = list.clamp(open - rowsBack);
      if (isOfTime) {
        long earliest = open < list.end ? Math.min(openTime, list.time(open)) : openTime;
        needed =
            Math.min(
                needed,
                list.seek(
                    RowList.TIME, LongMath.saturatedSubtract(earliest, microsBack), list.head));
      }
      list.head = needed;
    }

    @Override
    public boolean looksAhead() {
      return rowsAhead > 0 || microsAhead > 0;
    }

    @Override
    public long spanMicros() {
      return microsBack + microsAhead;
    }
  }

  /**
   * An as-of join, in which only a marked row changes others. The last one before the watermark
   * always stays. So a row that the log still has, although it is final, never looks unmatched.
   *
   * @param marks the measure that counts them
   */
  record Matched(int marks, boolean looksBack) implements Reach {
    /** Returns the last marked row before one, or a number before the head. */
    int previous(RowList list, int before) {
      long count = list.get(before - 1, marks);
      return count == list.get(list.head - 1, marks)
          ? list.head - 1
          : list.seek(marks, count, before);
    }

    /** Returns the first marked row from one on, or the end. */
    int next(RowList list, int from) {
      return list.seek(marks, list.get(from - 1, marks) + 1, from);
    }

    @Override
    public int firstChanged(RowList list, int before, long time) {
      return looksBack ? before : previous(list, before) + 1;
    }

    @Override
    public int endOfChanged(RowList list, int before, long time) {
      return looksBack ? next(list, before) : before;
    }

    @Override
    public void trim(RowList list, long watermark) {
      int settled = list.seek(RowList.TIME, watermark, list.head);
      int last = previous(list, settled);
      if (!looksBack) {
        list.head = Math.max(list.head, last);
      } else if (last < list.head) {
        list.head = settled;
      } else {
        list.shift(last, last + 1, settled - 1);
        list.head = settled - 1;
        list.set(list.head - 1, marks, list.get(list.head, marks) - 1);
      }
    }

    @Override
    public boolean looksAhead() {
      return !looksBack;
    }

    @Override
    public long spanMicros() {
      return 0;
    }
  }
}
