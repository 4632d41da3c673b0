package io.tidemark.query.window;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.number.Percentiles;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.text.TextFormat;
import java.util.List;

/**
 * A percentile or the mode of a partition's values, of which NULLs come last and do not count. Only
 * its first row gets the result, and an aggregate then picks it up.
 */
final class OrderedSet implements WindowFunction {
  private final WindowCall call;
  private final WindowOperand value;
  private final WindowOperand fractions;
  private final WindowRows rows;

  OrderedSet(WindowCall call, List<WindowOperand> arguments, WindowRows rows) {
    this.call = call;
    this.rows = rows;
    value = arguments.getFirst();
    fractions = arguments.getLast();
  }

  @Override
  public void append(Vector out) {
    int first = rows.start();
    if (rows.position() != first || value.isNull(first) || fractions.isNull(first)) {
      out.addNull();
      return;
    }
    int end = value.isNull(rows.end() - 1) ? rows.startOfPeers(rows.end() - 1) : rows.end();
    int count = end - first;
    if (call.function() == WindowCall.Function.MODE) {
      value.copy(startOfLargestGroup(end), out);
    } else if (fractions.vector(first) instanceof ObjectVector arrays) {
      Vector each = (Vector) arrays.values[fractions.row(first)];
      Vector results = Vector.of(requireNonNullElse(call.type().element(), call.type()));
      for (int i = 0; i < each.size; i++) {
        percentile(each, i, count, results);
      }
      ((ObjectVector) out).add(results);
    } else {
      percentile(fractions.vector(first), fractions.row(first), count, out);
    }
  }

  private int startOfLargestGroup(int end) {
    int largest = rows.start();
    for (int start = largest, most = 0; start < end; ) {
      int size = rows.endOfPeers(start) - start;
      if (size > most) {
        largest = start;
        most = size;
      }
      start += size;
    }
    return largest;
  }

  private void percentile(Vector given, int row, int count, Vector out) {
    if (given.isNull(row)) {
      out.addNull();
      return;
    }
    double fraction = Percentiles.fraction(given, row);
    if (call.function() == WindowCall.Function.PERCENTILE_DISC) {
      value.copy(rows.start() + Math.max(0, (int) Math.ceil(fraction * count) - 1), out);
      return;
    }
    double place = fraction * (count - 1);
    int below = rows.start() + (int) place;
    double share = place - Math.floor(place);
    if (share == 0) {
      value.copy(below, out);
    } else if (out instanceof DoubleVector numbers) {
      double low = value.real(below);
      numbers.add(low + share * (value.real(below + 1) - low));
    } else {
      Expr low = interval(below);
      Expr gap = Functions.call("-", List.of(interval(below + 1), low));
      Expr part =
          Functions.call(
              "*", List.of(gap, new Expr.Literal(Double.toString(share), SqlType.DOUBLE)));
      Expr between = Functions.call("+", List.of(part, low));
      // The window has passed these rows already, so it could not go on from an interruption here.
      out.addFrom(WorkLimit.NONE.over(() -> Evaluator.valueOf(between)), 0);
    }
  }

  private Expr interval(int position) {
    return new Expr.Literal(
        TextFormat.format(SqlType.INTERVAL, value.vector(position), value.row(position)),
        SqlType.INTERVAL);
  }
}
