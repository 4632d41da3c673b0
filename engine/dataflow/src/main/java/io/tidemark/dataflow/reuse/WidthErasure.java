package io.tidemark.dataflow.reuse;

import io.tidemark.dataflow.graph.GraphParts;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Widths;
import io.tidemark.types.SqlType;
import io.tidemark.types.Widenings;

/**
 * Takes the widths of types out of a part of a graph, wherever they change neither a value nor its
 * stored form. Two parts that are then equal differ only in which rows overflow. The result is for
 * comparing, and cannot run.
 */
final class WidthErasure {
  private WidthErasure() {}

  /** Returns whether a call gives the same for wider integers, unless it has overflowed. */
  static boolean ignoresWidths(Expr.Call call) {
    return Widths.BY_VALUE.contains(call.function()) || Widths.ARITHMETIC.contains(call.function());
  }

  static <T> T of(T part, Class<T> type) {
    return type.cast(GraphParts.map(part, WidthErasure::erased));
  }

  private static Object erased(Object part) {
    return switch (part) {
      case SqlType type -> Widenings.widest(type);
      case Expr expr -> erased(expr, false);
      // Integers of all widths are added up in one form, whatever type the sum is shown in.
      case AggregateCall(var function, int argument, boolean distinct, int filter, SqlType type)
          when function == AggregateCall.Function.SUM && type.equals(SqlType.BIGINT) ->
          new AggregateCall(function, argument, distinct, filter, SqlType.NUMERIC);
      default -> part;
    };
  }

  /** An overflow that was {@code caught} has left a NULL in the state, and no error. */
  private static Expr erased(Expr expr, boolean caught) {
    if (expr instanceof Expr.Cast(Expr operand, SqlType type)) {
      return Widenings.holds(type, operand.type())
          ? erased(operand, caught)
          : new Expr.Cast(erased(operand, caught), type);
    }
    SqlType element = expr.type().element();
    SqlType type =
        element == null
            ? Widenings.widest(expr.type())
            : SqlType.arrayOf(Widenings.widest(element));
    if (!(expr instanceof Expr.Call(String function, var arguments, _))) {
      return expr.mapChildren(child -> erased(child, caught)).withType(type);
    }
    boolean catches =
        caught || function.equals(Functions.VALUE_OR_NULL) || function.equals(Functions.ERROR_OF);
    boolean anyWidth =
        Widths.BY_VALUE.contains(function) || (Widths.ARITHMETIC.contains(function) && !caught);
    // Only integers have overloads by width.
    String overload =
        anyWidth
            ? function
            : function
                + arguments.stream()
                    .map(Expr::type)
                    .filter(each -> Widenings.widest(each).equals(SqlType.BIGINT))
                    .toList();
    return new Expr.Call(overload, Expr.map(arguments, each -> erased(each, catches)), type);
  }
}
