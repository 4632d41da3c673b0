package io.tidemark.dataflow.time;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A sum of timestamps, each with its factor, and a constant. */
public record TimeSum(Map<Expr, Integer> factors, long micros) {
  private static final long MAX_SHIFT_MICROS = 1L << 52;
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  static boolean isTimestamp(Expr expr) {
    SqlType.Kind kind = expr.type().kind();
    return kind == SqlType.Kind.TIMESTAMP || kind == SqlType.Kind.TIMESTAMPTZ;
  }

  /** Returns a sum that is not negative wherever a comparison holds. */
  public static Optional<TimeSum> atLeastZero(Expr term) {
    if (!(term instanceof Expr.Call(String name, List<Expr> sides, SqlType _))
        || !COMPARISONS.contains(name)) {
      return Optional.empty();
    }
    return combined(name.startsWith(">") ? sides : sides.reversed(), -1);
  }

  /** Months, and days in a time zone, have no fixed length. A call names its zone. */
  public static Optional<TimeSum> of(Expr expr) {
    Optional<TimeSum> parts =
        switch (expr) {
          case Expr.Literal literal
              when expr.type().kind() == SqlType.Kind.INTERVAL && literal.text() != null -> {
            Interval shift = (Interval) ((ObjectVector) Evaluator.valueOf(literal)).values[0];
            double micros =
                (double) shift.days() * Timestamps.MICROS_PER_DAY + (double) shift.micros();
            yield shift.months() == 0 && Math.abs(micros) < MAX_SHIFT_MICROS
                ? Optional.of(
                    new TimeSum(
                        Map.of(), shift.days() * Timestamps.MICROS_PER_DAY + shift.micros()))
                : Optional.empty();
          }
          case Expr.Call(String name, List<Expr> two, SqlType _)
              when two.size() == 2 && (name.equals("+") || name.equals("-")) ->
              combined(two, name.equals("+") ? 1 : -1);
          default -> Optional.empty();
        };
    return parts.isEmpty() && isTimestamp(expr)
        ? Optional.of(new TimeSum(Map.of(expr, 1), 0))
        : parts;
  }

  private static Optional<TimeSum> combined(List<Expr> two, int sign) {
    return of(two.getFirst())
        .flatMap(first -> of(two.getLast()).map(last -> first.plus(last, sign)));
  }

  private TimeSum plus(TimeSum other, int sign) {
    Map<Expr, Integer> both = new LinkedHashMap<>(factors);
    other.factors.forEach((time, factor) -> both.merge(time, sign * factor, Integer::sum));
    return new TimeSum(both, micros + sign * other.micros);
  }

  /** Says that one time is at most so much after another. */
  public record Order(Expr earlier, Expr later, long slackMicros) {}

  /** Returns what it means that this is not negative, if it is a difference of two times. */
  public Optional<Order> asOrder() {
    return withFactor(-1)
        .filter(_ -> factors.size() == 2)
        .flatMap(earlier -> withFactor(1).map(later -> new Order(earlier, later, micros)));
  }

  /** Returns the time that this only moves, if it has no other. */
  public Optional<Expr> onlyTime() {
    return withFactor(1).filter(_ -> factors.size() == 1);
  }

  private Optional<Expr> withFactor(int factor) {
    return factors.entrySet().stream()
        .filter(entry -> entry.getValue() == factor)
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
