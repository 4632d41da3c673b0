package io.tidemark.dataflow.window;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.WindowCall;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** Frames of a {@code RANGE}. Each row has the limits of its own as columns. */
final class RangeFrames implements Frames {
  private final RowTree tree;
  private final LongUnaryOperator start;
  private final LongUnaryOperator end;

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
    start = locator(frame.start(), false, order, limitsRise);
    end = locator(frame.end(), true, order, limitsRise);
  }

  private LongUnaryOperator locator(
      WindowCall.Bound bound, boolean isEnd, List<Field> order, boolean limitsRise) {
    return switch (bound.side()) {
      case UNBOUNDED_PRECEDING -> _ -> 0;
      case UNBOUNDED_FOLLOWING -> _ -> tree.size();
      case CURRENT_ROW -> isEnd ? tree::peerEnd : tree::peerStart;
      case PRECEDING, FOLLOWING -> {
        Field field = order.getFirst().at(Calls.columnOf(bound.values().getFirst()));
        LongFunction<byte[]> limit = limits(field, limitsRise);
        yield position -> tree.countBefore(limit.apply(position), isEnd);
      }
    };
  }

  private LongFunction<byte[]> limits(Field field, boolean limitsRise) {
    KeyCodec codec = new KeyCodec(List.of(field));
    LongFunction<byte[]> own = position -> tree.columns.encode(tree.rowAt(position), codec);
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
    return first(position, row -> start(row) > position);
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

  /** Returns the row from which on a test holds, in steps that double from a likely one. */
  private long first(long likely, LongPredicate test) {
    long fails = -1;
    long holds = tree.size();
    long next = Math.clamp(likely, fails + 1, holds - 1);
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
