package io.tidemark.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.Expr;
import io.tidemark.types.Decimals;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds the calls for which some row can pass the limits on its cost. Release 0.1.0 had none, so it
 * added such a row, and the row's retraction now fails.
 */
final class CostlyCalls {
  /** A result may have this length, and a multiple of its arguments' bytes more. */
  private static final int FREE_LENGTH = 8192;

  private static final int FREE_GROWTH = 8;

  /** Arguments of up to so many bytes stay within the limit on a search's steps. */
  private static final int SHORT_LIKE_PATTERN = 64;

  private static final int SHORT_REGULAR_EXPRESSION = 200;
  private static final int SHORT_SET_TO_TRIM = 512;

  /** Stands for a number or a size that the row decides. */
  private static final long UNBOUNDED = Long.MAX_VALUE;

  private CostlyCalls() {}

  static boolean mayBeTooLong(Expr.Call call) {
    return switch (call.function()) {
      case "repeat" -> number(call, 1) > FREE_GROWTH;
      case "lpad", "rpad" -> number(call, 1) > FREE_LENGTH;
      case "replace" ->
          occurrences(call) > FREE_GROWTH
              && bytes(call, 2) > FREE_GROWTH * (constant(call, 1).isEmpty() ? 1 : bytes(call, 1));
      // With the flag g, a pattern may match before each character. Otherwise only the references
      // to its groups multiply the text.
      case "regexp_replace" ->
          replacesAllMatches(call)
              ? bytes(call, 2) >= FREE_GROWTH
              : constant(call, 2).map(text -> count("\\", text)).orElse(UNBOUNDED) > FREE_GROWTH;
      case "power", "pow", "^" -> constant(call, 1).isEmpty() && call.type().kind() == Kind.NUMERIC;
      default -> false;
    };
  }

  static boolean mayBeTooSlow(Expr.Call call) {
    return switch (call.function()) {
      case "like", "ilike", "not like", "not ilike" -> bytes(call, 1) > SHORT_LIKE_PATTERN;
      case "~", "~*", "!~", "!~*", "regexp_replace" -> bytes(call, 1) > SHORT_REGULAR_EXPRESSION;
      case "btrim", "ltrim", "rtrim" ->
          call.arguments().size() > 1 && bytes(call, 1) > SHORT_SET_TO_TRIM;
      default -> false;
    };
  }

  /** Returns whether only a very long number or text makes any of these too costly. */
  static boolean mayMeetLongValues(List<Expr> expressions) {
    return ExprTrees.nodes(expressions).stream()
        .anyMatch(expr ->
            expr instanceof Expr.Call call
                && (replacesAllMatches(call)
                    || (call.type().kind() == Kind.NUMERIC && mayComputeWithLongNumbers(call))));
  }

  private static boolean replacesAllMatches(Expr.Call call) {
    return call.function().equals("regexp_replace")
        && call.arguments().size() > 3
        && constant(call, 3).orElse("g").contains("g");
  }

  private static boolean mayComputeWithLongNumbers(Expr.Call call) {
    return NumberLengths.maxDigits(call) > Decimals.MAX_CHEAP_DIGITS
        || ExprTrees.nodes(call.arguments()).stream().anyMatch(CostlyCalls::mayBeLongNumber);
  }

  private static boolean mayBeLongNumber(Expr expr) {
    return expr instanceof Expr.ColumnRef && isUnboundedNumber(expr.type());
  }

  private static boolean isUnboundedNumber(SqlType type) {
    return Objects.requireNonNullElse(type.element(), type).equals(SqlType.NUMERIC);
  }

  /** Returns how often a call's first argument can contain its second. */
  private static long occurrences(Expr.Call call) {
    return constant(call, 0)
        .flatMap(text -> constant(call, 1).map(part -> count(part, text)))
        .orElse(UNBOUNDED);
  }

  private static long count(String part, String text) {
    return Pattern.compile(part, Pattern.LITERAL).matcher(text).results().count();
  }

  private static long number(Expr.Call call, int argument) {
    return constant(call, argument).map(Long::parseLong).orElse(UNBOUNDED);
  }

  private static long bytes(Expr.Call call, int argument) {
    return constant(call, argument)
        .map(text -> (long) text.getBytes(UTF_8).length)
        .orElse(UNBOUNDED);
  }

  private static Optional<String> constant(Expr.Call call, int argument) {
    return call.arguments().get(argument) instanceof Expr.Literal(String text, _)
        ? Optional.ofNullable(text)
        : Optional.empty();
  }
}
