package io.tidemark.query.window;

import io.tidemark.dataflow.window.Tile;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** One call at work on sorted rows. It is asked for each of them, in order. */
public interface WindowFunction {
  /** Appends the result for the current row. */
  void append(Vector out);

  /** Returns how many bytes a batch's results take, beyond a fixed size for each. */
  default long resultBytes(Vector out) {
    return switch (out) {
      case BytesVector texts -> texts.used;
      case DecimalVector numbers -> numbers.wideBytes;
      default -> 0;
    };
  }

  /**
   * Starts a call.
   *
   * @param operands gives the values of its expressions
   * @param meter hears of each change in the memory that it holds, and may refuse by throwing
   */
  static WindowFunction of(
      WindowCall call,
      WindowRows rows,
      Function<Expr, WindowOperand> operands,
      LongConsumer meter) {
    List<WindowOperand> arguments = call.arguments().stream().map(operands).toList();
    FrameCursor frame = new FrameCursor(call.frame(), rows, operands);
    return switch (call.function()) {
      case ROW_NUMBER -> integer(() -> rows.position() - rows.start() + 1);
      case RANK -> integer(() -> rows.peerStart() - rows.start() + 1);
      case DENSE_RANK -> integer(() -> rows.group() + 1);
      case PERCENT_RANK ->
          real(() ->
              (double) (rows.peerStart() - rows.start())
                  / Math.max(1, rows.end() - rows.start() - 1));
      case CUME_DIST ->
          real(() -> (double) (rows.peerEnd() - rows.start()) / (rows.end() - rows.start()));
      case NTILE -> out -> tile(rows, arguments.getFirst(), out);
      case LAG -> out -> neighbour(rows, arguments, -1, out);
      case LEAD -> out -> neighbour(rows, arguments, 1, out);
      case FIRST_VALUE -> pick(frame, arguments.getFirst(), () -> 0);
      case LAST_VALUE -> pick(frame, arguments.getFirst(), () -> frame.size() - 1);
      case NTH_VALUE -> pick(frame, arguments.getFirst(), () -> nth(rows, arguments.getLast()));
      case PREVIOUS_MARKED -> new NearestMarked(rows, arguments)::appendPrevious;
      case NEXT_MARKED -> new NearestMarked(rows, arguments)::appendNext;
      case COUNT, SUM, MIN, MAX -> FrameAggregate.of(call, arguments.getFirst(), frame, meter);
      case COLLECT -> new FrameArray(call.type(), arguments, frame, meter);
      case PERCENTILE_CONT, PERCENTILE_DISC, MODE -> new OrderedSet(call, arguments, rows);
    };
  }

  private static WindowFunction integer(LongSupplier value) {
    return out -> ((LongVector) out).add(value.getAsLong());
  }

  private static WindowFunction real(DoubleSupplier value) {
    return out -> ((DoubleVector) out).add(value.getAsDouble());
  }

  private static WindowFunction pick(FrameCursor frame, WindowOperand value, IntSupplier number) {
    return out -> {
      frame.advance();
      int position = frame.nth(number.getAsInt());
      if (position < 0) {
        out.addNull();
      } else {
        value.copy(position, out);
      }
    };
  }

  private static int nth(WindowRows rows, WindowOperand number) {
    return number.isNull(rows.position())
        ? -1
        : positive(number, rows.position(), SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "nth_value")
            - 1;
  }

  private static void neighbour(
      WindowRows rows, List<WindowOperand> arguments, int sign, Vector out) {
    int row = rows.position();
    if (arguments.get(1).isNull(row)) {
      out.addNull();
      return;
    }
    long other = row + sign * arguments.get(1).integer(row);
    if (other >= rows.start() && other < rows.end()) {
      arguments.getFirst().copy((int) other, out);
    } else {
      arguments.getLast().copy(row, out);
    }
  }

  /** The first buckets take one more row each, until the rest divide evenly. */
  private static void tile(WindowRows rows, WindowOperand count, Vector out) {
    if (count.isNull(rows.start())) {
      out.addNull();
      return;
    }
    int buckets = positive(count, rows.start(), SqlState.INVALID_ARGUMENT_FOR_NTILE, "ntile");
    int size = rows.end() - rows.start();
    ((LongVector) out).add(Tile.bucketOf(rows.position() - rows.start(), size, buckets));
  }

  private static int positive(
      WindowOperand argument, int position, SqlState state, String function) {
    long value = argument.integer(position);
    if (value <= 0) {
      throw new SqlException(state, "argument of " + function + " must be greater than zero");
    }
    return (int) value;
  }
}
