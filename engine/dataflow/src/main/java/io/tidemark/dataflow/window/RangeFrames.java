package io.tidemark.dataflow.window;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.LongVector;
import io.tidemark.types.Timestamps;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Frames of a {@code RANGE}. Each row has the limits of its own as columns. In a window that keeps
 * a log, a preceding limit may be a constant number of microseconds instead.
 */
final class RangeFrames implements Frames {
  private final RowTree tree;
  private final LongUnaryOperator start;
  private final LongUnaryOperator end;

  private final WindowCall.Frame frame;
  private final boolean limitsRise;
  private final List<WindowCall.Bound> offsets;

  /** For each of those bounds, what gives a row's limit as a key. */
  private final List<LongFunction<byte[]>> limits = new ArrayList<>();

  /** The measures of the furthest limit so far. */
  private final List<Integer> furthestLimits = new ArrayList<>();

  /**
   * Takes the window's order, whose first key has the type of the limits.
   *
   * @param limitsRise whether no row's limit can lie before an earlier row's. Months and the days
   *     of a time zone allow that, and then the frame stays where it was, as in PostgreSQL.
   */
  RangeFrames(RowTree tree, WindowCall.Frame frame, List<Field> order, boolean limitsRise) {
    this.tree = tree;
    this.frame = frame;
    this.limitsRise = limitsRise;
    offsets =
        Stream.of(frame.start(), frame.end()).filter(bound -> !bound.values().isEmpty()).toList();
    start = locator(frame.start(), false, order);
    end = locator(frame.end(), true, order);
  }

  private LongUnaryOperator locator(WindowCall.Bound bound, boolean isEnd, List<Field> order) {
    return switch (bound.side()) {
      case UNBOUNDED_PRECEDING -> _ -> 0;
      case UNBOUNDED_FOLLOWING -> _ -> tree.size();
      case CURRENT_ROW -> isEnd ? tree::peerEnd : tree::peerStart;
      case PRECEDING, FOLLOWING -> {
        LongFunction<byte[]> limit =
            bound.values().getFirst() instanceof Expr.ColumnRef own
                ? limitsOf(order.getFirst().at(own.index()))
                : limitsBefore(bound);
        limits.add(limit);
        yield position -> tree.countBefore(limit.apply(position), isEnd);
      }
    };
  }

  private LongFunction<byte[]> limitsBefore(WindowCall.Bound bound) {
    long micros = microsOf(bound);
    int column = Calls.columnOf(bound.values().getLast());
    return position -> {
      LongVector time = (LongVector) tree.valueAt(position, column);
      return time.isNull(0)
          ? tree.columns.peerKey(tree.rowAt(position))
          : new Sweeper.Watermark(shifted(time.values[0], -micros)).key();
    };
  }

  private static long microsOf(WindowCall.Bound bound) {
    return Long.parseLong(requireNonNull(((Expr.Literal) bound.values().getFirst()).text()));
  }

  private static long shifted(long time, long micros) {
    return Timestamps.isFinite(time) ? time + micros : time;
  }

  private LongFunction<byte[]> limitsOf(Field field) {
    KeyCodec codec = new KeyCodec(List.of(field));
    LongFunction<byte[]> own =
        position -> tree.columns.encode(tree.rowAt(position), field.column(), codec);
    if (limitsRise) {
      return own;
    }
    int measure = tree.measureBy(Extreme.of(field, tree.columns));
    furthestLimits.add(measure);
    return position ->
        tree.valueAt(position, field.column()).isNull(0)
            ? own.apply(position)
            : furthest(measure, 0, position).key();
  }

  private Extreme furthest(int measure, long first, long last) {
    return (Extreme) requireNonNull(tree.summary(measure, first, last + 1));
  }

  @Override
  public long start(long position) {
    return start.applyAsLong(position);
  }

  @Override
  public long end(long position) {
    return end.applyAsLong(position);
  }

  @Override
  public long firstStartingAfter(long position) {
    boolean mayStartLater = !limitsRise || frame.start().side() == WindowCall.Side.FOLLOWING;
    return first(position, row -> (mayStartLater || row > position) && start(row) > position);
  }

  @Override
  public long firstEndingAfter(long position) {
    return first(position, row -> end(row) > position);
  }

  @Override
  public void invalidateLimits(long position) {
    for (int measure : furthestLimits) {
      Extreme own = furthest(measure, position, position);
      tree.markStale(
          position,
          first(
              position, row -> row > position && !own.beats(furthest(measure, position + 1, row))));
    }
  }

  @Override
  public boolean startAtFirstRow() {
    return frame.start().side() == WindowCall.Side.UNBOUNDED_PRECEDING;
  }

  @Override
  public long firstOpen(long settled, Sweeper.Watermark watermark) {
    if (frame.end().side() == WindowCall.Side.UNBOUNDED_FOLLOWING) {
      return 0;
    }
    // Where a future row's limits cannot be told, those of the last settled row stand for them.
    long open = limitsRise ? settled : settled - 1;
    if (frame.end().side() != WindowCall.Side.FOLLOWING) {
      return open;
    }
    LongFunction<byte[]> limit = limits.getLast();
    return Math.min(
        open,
        first(settled, row -> Arrays.compareUnsigned(limit.apply(row), watermark.key()) >= 0));
  }

  @Override
  public long leastBound(long open, Sweeper.Watermark watermark) {
    long least = tree.size();
    if (open < tree.size()) {
      least = startAtFirstRow() ? end(open) : Math.min(start(open), end(open));
    }
    for (WindowCall.Bound bound : offsets) {
      if (limitsRise && bound.side() == WindowCall.Side.PRECEDING) {
        long limit = LongMath.saturatedSubtract(watermark.micros(), distance(bound, open - 1));
        least = Math.min(least, tree.countBefore(new Sweeper.Watermark(limit).key(), false));
      }
    }
    return least;
  }

  @Override
  public long spanMicros(long position) {
    long span = 0;
    for (WindowCall.Bound bound : offsets) {
      span = Math.max(span, distance(bound, position));
    }
    return span;
  }

  /** Returns how far a row's limit lies from its time, or the most if that is NULL or infinite. */
  private long distance(WindowCall.Bound bound, long position) {
    LongVector time = (LongVector) tree.valueAt(position, Calls.columnOf(bound.values().getLast()));
    if (time.isNull(0) || !Timestamps.isFinite(time.values[0])) {
      return Long.MAX_VALUE;
    }
    if (!(bound.values().getFirst() instanceof Expr.ColumnRef column)) {
      return microsOf(bound);
    }
    LongVector limit = (LongVector) tree.valueAt(position, column.index());
    return LongMath.saturatedSubtract(
        Math.max(limit.values[0], time.values[0]), Math.min(limit.values[0], time.values[0]));
  }

  /** Returns the row from which on a test holds, in steps that double from a likely one. */
  private long first(long likely, LongPredicate test) {
    long fails = tree.finalRows() - 1;
    long holds = tree.size();
    long next = Math.max(fails + 1, Math.min(likely, holds - 1));
    for (long step = 1; holds - fails > 1; step = Math.min(2 * step, tree.size())) {
      long row = fails < next && next < holds ? next : (fails + holds) / 2;
      if (test.test(row)) {
        holds = row;
        next = row - step;
      } else {
        fails = row;
        next = row + step;
      }
    }
    return holds;
  }
}
