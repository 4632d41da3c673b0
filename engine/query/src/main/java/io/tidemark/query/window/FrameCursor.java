package io.tidemark.query.window;

import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.WindowCall.Exclusion;
import io.tidemark.plan.WindowCall.Side;
import io.tidemark.plan.WindowCall.Unit;
import io.tidemark.types.codec.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * The current row's frame, as runs of positions: all of it, or else what lies before an exclusion,
 * the current row if that stays, and what lies after. Neither end of a run ever moves back.
 */
final class FrameCursor {
  final int[] from;
  final int[] to;

  private final WindowRows rows;
  private final WindowCall.Frame frame;
  private final List<WindowOperand> startValues;
  private final List<WindowOperand> endValues;
  private int start;
  private int end;

  /** For the start and the end, how many of the partition's groups of peers lie before it. */
  private final int[] groupsBefore = new int[2];

  FrameCursor(WindowCall.Frame frame, WindowRows rows, Function<Expr, WindowOperand> operands) {
    this.rows = rows;
    this.frame = frame;
    startValues = frame.start().values().stream().map(operands).toList();
    endValues = frame.end().values().stream().map(operands).toList();
    from = new int[frame.exclusion() == Exclusion.NO_OTHERS ? 1 : 3];
    to = new int[from.length];
  }

  /** Follows the rows, for each of which it must be called. */
  void advance() {
    if (rows.position() == rows.start()) {
      Arrays.fill(groupsBefore, 0);
    }
    start = locate(frame.start().side(), startValues, Math.max(start, rows.start()), 0);
    end = locate(frame.end().side(), endValues, Math.max(end, rows.start()), 1);
    int last = Math.max(start, end);
    from[0] = start;
    to[to.length - 1] = last;
    if (frame.exclusion() != Exclusion.NO_OTHERS) {
      int row = rows.position();
      boolean onlyRow = frame.exclusion() == Exclusion.CURRENT_ROW;
      to[0] = Math.clamp(onlyRow ? row : rows.peerStart(), start, last);
      from[1] = Math.clamp(row, start, last);
      to[1] = frame.exclusion() == Exclusion.TIES ? Math.clamp(row + 1, start, last) : from[1];
      from[2] = Math.clamp(onlyRow ? row + 1 : rows.peerEnd(), start, last);
    }
  }

  /** Returns the position of the frame's row with this number, counted from 0, or else -1. */
  int nth(long number) {
    long left = number;
    for (int run = 0; run < from.length && left >= 0; run++) {
      if (left < to[run] - from[run]) {
        return from[run] + (int) left;
      }
      left -= to[run] - from[run];
    }
    return -1;
  }

  int size() {
    int size = 0;
    for (int run = 0; run < from.length; run++) {
      size += to[run] - from[run];
    }
    return size;
  }

  /** {@code past} is 1 for the end, which lies after the rows that its bound names. */
  private int locate(Side side, List<WindowOperand> values, int previous, int past) {
    if (side == Side.UNBOUNDED_PRECEDING || side == Side.UNBOUNDED_FOLLOWING) {
      return side == Side.UNBOUNDED_PRECEDING ? rows.start() : rows.end();
    }
    if (frame.unit() == Unit.RANGE && side != Side.CURRENT_ROW) {
      return seek(values.getFirst(), values.getLast(), previous, past);
    }
    long offset =
        side == Side.CURRENT_ROW
            ? 0
            : Math.min(values.getFirst().integer(rows.position()), Integer.MAX_VALUE);
    long shift = (side == Side.PRECEDING ? -offset : offset) + past;
    return frame.unit() == Unit.ROWS
        ? Math.clamp(rows.position() + shift, rows.start(), rows.end())
        : startOfGroup(rows.group() + shift, previous, past);
  }

  private int startOfGroup(long group, int previous, int past) {
    int position = previous;
    for (; groupsBefore[past] < group && position < rows.end(); groupsBefore[past]++) {
      position = rows.endOfPeers(position);
    }
    return position;
  }

  private int seek(WindowOperand limit, WindowOperand key, int previous, int past) {
    Field order = rows.peerKeys.getFirst();
    int row = rows.position();
    int position = previous;
    for (; position < rows.end(); position++) {
      boolean reversed =
          (key.isNull(position) || limit.isNull(row)) ? order.nullsFirst() : order.descending();
      if (Integer.signum(key.compare(position, limit, row)) * (reversed ? -1 : 1) >= past) {
        break;
      }
    }
    return position;
  }
}
