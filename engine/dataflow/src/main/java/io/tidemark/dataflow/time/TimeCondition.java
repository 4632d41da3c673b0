package io.tidemark.dataflow.time;

import static java.util.Objects.requireNonNull;

import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A comparison of a function of {@code now()} with a value of the row. The function rises as time
 * passes, so the condition holds for one stretch of time, or a few around a change of the clocks.
 *
 * @param clock the function, in which column 0 stands for {@code now()}
 * @param comparison has the clock on its left
 */
public record TimeCondition(Expr clock, String comparison, Expr value) {
  private static final Expr TIME = new Expr.ColumnRef(0, SqlType.TIMESTAMPTZ);

  private static final Map<String, String> MIRRORED =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");
  private static final Set<SqlType.Kind> TIME_KINDS =
      EnumSet.of(SqlType.Kind.DATE, SqlType.Kind.TIMESTAMP, SqlType.Kind.TIMESTAMPTZ);
  private static final Set<String> WHOLE_DAY_UNITS =
      Set.of("day", "week", "month", "quarter", "year");

  public static boolean mentionsNow(Expr expr) {
    return isNow(expr) || expr.children().stream().anyMatch(TimeCondition::mentionsNow);
  }

  public static SqlException misuse() {
    return SqlException.unsupported(
        "now() in a materialized view, other than in a filter such as"
            + " ts > now() - INTERVAL '5 minutes',");
  }

  /**
   * Reads a condition that mentions {@code now()}.
   *
   * @throws SqlException if it has no form for which the stretch of time is known
   */
  public static TimeCondition of(Expr condition) {
    if (!(condition instanceof Expr.Call call && MIRRORED.containsKey(call.function()))) {
      throw misuse();
    }
    Expr left = call.arguments().getFirst();
    Expr right = call.arguments().getLast();
    return mentionsNow(left)
        ? of(left, call.function(), right)
        : of(right, mirrored(call.function()), left);
  }

  private static TimeCondition of(Expr left, String comparison, Expr right) {
    if (mentionsNow(right) || left.type().kind() != right.type().kind()) {
      throw misuse();
    }
    if (left instanceof Expr.Call(String function, List<Expr> ends, SqlType type)
        && function.equals("-")
        && type.kind() == SqlType.Kind.INTERVAL
        && ends.size() == 2) {
      return mentionsNow(ends.getFirst())
          ? of(shifted(ends.getFirst(), "-", right), comparison, ends.getLast())
          : of(shifted(ends.getLast(), "+", right), mirrored(comparison), ends.getFirst());
    }
    return new TimeCondition(clock(left), comparison, right);
  }

  private static String mirrored(String comparison) {
    return requireNonNull(MIRRORED.get(comparison));
  }

  /** Intervals compare with months of 30 days, so an age's limit moves a time by just that. */
  private static Expr shifted(Expr time, String sign, Expr limit) {
    Interval span = interval(limit);
    String days =
        "%d days %d microseconds"
            .formatted(Timestamps.spanDays(span), Timestamps.microsOfDay(span.micros()));
    return new Expr.Call(
        sign,
        List.of(time, new Expr.Literal(days, SqlType.INTERVAL)),
        SqlType.of(time.type().kind()));
  }

  private static Expr clock(Expr expr) {
    if (isNow(expr)) {
      return TIME;
    }
    List<Expr> moving = movingParts(expr);
    if (moving.size() != 1
        || !TIME_KINDS.contains(expr.type().kind())
        || !keepsOrder(expr, moving.getFirst())) {
      throw misuse();
    }
    return expr.mapChildren(child -> child instanceof Expr.Literal ? child : clock(child));
  }

  private static List<Expr> movingParts(Expr expr) {
    return expr.children().stream()
        .filter(child -> !(child instanceof Expr.Literal literal && literal.text() != null))
        .toList();
  }

  /** Returns the timestamp of which an expression is a rising function, if it is one. */
  public static Optional<Expr> risesWith(Expr expr) {
    List<Expr> moving = movingParts(expr);
    return moving.stream()
        .findFirst()
        .filter(operand ->
            moving.size() == 1
                && TimeSum.isTimestamp(operand)
                && TIME_KINDS.contains(expr.type().kind()))
        .filter(operand ->
            expr.children().stream().noneMatch(TimeCondition::hasMonths)
                && keepsOrder(expr, operand));
  }

  private static boolean keepsOrder(Expr expr, Expr operand) {
    if (!(expr instanceof Expr.Call(String function, List<Expr> arguments, _))) {
      return expr instanceof Expr.Cast;
    }
    return switch (function) {
      case "+", "-", Zoning.ADD -> {
        // 30 March at 23:00 less a month is later than 31 March at 00:00 less a month.
        if (arguments.stream().anyMatch(TimeCondition::hasMonths) && !isMidnight(operand)) {
          throw SqlException.unsupported(
              "moving now() by months or years in a materialized view (use days, or move the other side)");
        }
        yield true;
      }
      case "date_trunc", "date_bin", "timezone" -> arguments.get(1).equals(operand);
      default -> false;
    };
  }

  private static boolean hasMonths(Expr expr) {
    return expr.type().kind() == SqlType.Kind.INTERVAL && interval(expr).months() != 0;
  }

  private static boolean isMidnight(Expr time) {
    return time.type().kind() == SqlType.Kind.DATE
        || (time instanceof Expr.Call(String function, List<Expr> arguments, _)
            && function.equals("date_trunc")
            && arguments.getFirst() instanceof Expr.Literal(String unit, _)
            && unit != null
            && WHOLE_DAY_UNITS.contains(unit.toLowerCase(Locale.ROOT)));
  }

  private static Interval interval(Expr constant) {
    if (!(constant instanceof Expr.Literal literal) || literal.text() == null) {
      throw misuse();
    }
    return (Interval) ((ObjectVector) Evaluator.valueOf(literal)).values[0];
  }

  private static boolean isNow(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals("now");
  }
}
