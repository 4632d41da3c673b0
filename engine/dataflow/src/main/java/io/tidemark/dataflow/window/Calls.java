package io.tidemark.dataflow.window;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/** Makes the calls of one window. The measures that they add to its tree are stored, in order. */
record Calls(RowTree tree, List<Field> order, boolean limitsRise) {
  List<Call> of(List<WindowCall> calls) {
    WindowCall first = calls.getFirst();
    if (first.mark().isEmpty()) {
      return calls.stream().map(this::of).toList();
    }
    // An as-of join's calls differ only in their columns.
    int mark = columnOf(first.mark().get());
    Matches matches =
        new Matches(
            tree,
            order.stream().filter(field -> field.column() == mark).findFirst().orElseThrow(),
            first.function() == WindowCall.Function.PREVIOUS_MARKED);
    return calls.stream()
        .map(call -> matches.column(columnOf(call.arguments().getFirst())))
        .toList();
  }

  private Call of(WindowCall call) {
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST ->
          new Place(tree, call.function());
      case NTILE -> withCount(arguments.getFirst(), count -> new Tile(tree, count));
      case LAG -> withCount(arguments.get(1), count -> new Neighbour(tree, arguments, -count));
      case LEAD -> withCount(arguments.get(1), count -> new Neighbour(tree, arguments, count));
      case FIRST_VALUE -> nth(call, 1);
      case NTH_VALUE -> withCount(arguments.getLast(), count -> nth(call, count));
      case LAST_VALUE -> new FrameValue.Last(tree, framesOf(call), columnOf(arguments.getFirst()));
      case COUNT, SUM -> new FrameSum(tree, framesOf(call), call);
      case MIN, MAX -> new FrameExtreme(tree, framesOf(call), call);
      case COLLECT, PERCENTILE_CONT, PERCENTILE_DISC, MODE, PREVIOUS_MARKED, NEXT_MARKED ->
          throw new InvariantViolation("this window of a view cannot have " + call.function());
    };
  }

  private Call nth(WindowCall call, long number) {
    return new FrameValue.Nth(tree, framesOf(call), columnOf(call.arguments().getFirst()), number);
  }

  private Frames framesOf(WindowCall call) {
    return call.frame().unit() == WindowCall.Unit.ROWS
        ? new RowFrames(tree, call.frame())
        : new RangeFrames(tree, call.frame(), order, limitsRise);
  }

  private Call withCount(Expr count, LongFunction<Call> call) {
    OptionalLong value = integerOf(count);
    return value.isPresent()
        ? call.apply(value.getAsLong())
        : new AlwaysNull(new RowFrames(tree, 0, 0));
  }

  /** Returns the value of a constant, unless it is NULL. */
  static OptionalLong integerOf(Expr constant) {
    LongVector value = (LongVector) Evaluator.valueOf(constant);
    return value.isNull(0) ? OptionalLong.empty() : OptionalLong.of(value.values[0]);
  }

  static int columnOf(Expr column) {
    return ((Expr.ColumnRef) column).index();
  }

  private record AlwaysNull(Frames frames) implements Call {
    @Override
    public void append(long position, Vector out) {
      out.addNull();
    }

    @Override
    public void invalidate(long position) {}
  }
}
