package io.tidemark.upgrade;

import com.google.common.primitives.Doubles;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.Objects;
import java.util.Optional;

/**
 * Bounds the digits, before and after the point together, that an expression's numbers can have.
 */
final class NumberLengths {
  private static final double UNBOUNDED = Double.POSITIVE_INFINITY;

  /** Those of a bigint, and more than a division or a root adds to its arguments' digits. */
  private static final int SHORT_DIGITS = 20;

  private static final int FLOAT_DIGITS = 350;

  private NumberLengths() {}

  static double maxDigits(Expr expr) {
    SqlType type = Objects.requireNonNullElse(expr.type().element(), expr.type());
    if (expr instanceof Expr.Literal(String text, _)) {
      return text == null ? 0 : text.length();
    }
    return switch (type.kind()) {
      case NUMERIC ->
          type.precision() == SqlType.ANY
              ? ofFormula(expr)
              : type.precision() + Math.abs(type.scale());
      case REAL, DOUBLE -> FLOAT_DIGITS;
      case TEXT, VARCHAR, JSON, JSONB -> UNBOUNDED;
      default -> SHORT_DIGITS;
    };
  }

  private static double ofFormula(Expr expr) {
    if (expr instanceof Expr.ColumnRef) {
      return UNBOUNDED;
    }
    if (expr instanceof Expr.Case choice) {
      return choice.results().stream()
          .mapToDouble(NumberLengths::maxDigits)
          .reduce(maxDigits(choice.otherwise()), Math::max);
    }
    double operands = expr.children().stream().mapToDouble(NumberLengths::maxDigits).sum();
    if (!(expr instanceof Expr.Call call)) {
      return operands;
    }
    return SHORT_DIGITS
        + switch (call.function()) {
          case "power", "pow", "^" ->
              maxDigits(call.arguments().getFirst()) * Math.max(1, lastArgument(call));
          case "round", "trunc" ->
              operands + (call.arguments().size() > 1 ? lastArgument(call) : 0);
          default -> operands;
        };
  }

  private static double lastArgument(Expr.Call call) {
    return call.arguments().getLast() instanceof Expr.Literal(String text, _)
        ? Optional.ofNullable(text).map(Doubles::tryParse).map(Math::abs).orElse(0.0)
        : UNBOUNDED;
  }
}
