package io.tidemark.sql.bind.scalar;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes variances, covariances and their kin in terms of counts and exact sums. Those can be split
 * among shards, slid over a frame and taken back, and lose nothing when a mean dwarfs the spread.
 */
final class Statistics {
  static final Set<String> OF_ONE =
      Set.of("stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop");
  static final Set<String> OF_PAIRS =
      Set.of("corr", "covar_samp", "covar_pop", "regr_slope", "regr_intercept");

  private final Aggregates aggregates;
  private final Typing typing;
  private final String name;
  private final List<Expr> arguments;
  private final @Nullable Expr filter;
  private final boolean exact;

  Statistics(
      Aggregates aggregates, Typing typing, String name, List<Expr> given, @Nullable Expr written) {
    if (given.size() != (OF_ONE.contains(name) ? 1 : 2)
        || !given.stream().allMatch(value -> converts(value, SqlType.DOUBLE))) {
      throw Aggregates.undefined(name, given);
    }
    this.aggregates = aggregates;
    this.typing = typing;
    this.name = name;
    exact =
        given.size() == 1
            && !Typing.isOpen(given.getFirst())
            && converts(given.getFirst(), SqlType.NUMERIC);
    arguments =
        Expr.map(
            given,
            value ->
                typing.implicit(
                    value,
                    !Typing.isOpen(value) && converts(value, SqlType.NUMERIC)
                        ? SqlType.NUMERIC
                        : SqlType.DOUBLE));
    List<Expr> conditions = new ArrayList<>(Stream.ofNullable(written).toList());
    if (given.size() == 2) {
      arguments.forEach(value -> conditions.add(Exprs.isNotNull(value)));
    }
    filter =
        conditions.isEmpty()
            ? null
            : written == null ? Exprs.and(conditions) : Aggregates.inTurn(conditions);
  }

  private static boolean converts(Expr value, SqlType type) {
    return Functions.canCast(value.type(), type, CastContext.IMPLICIT);
  }

  Expr result() {
    Expr y = asNumeric(arguments.getFirst());
    Expr x = asNumeric(arguments.getLast());
    Expr count = typing.implicit(of("count", arguments.getFirst()), SqlType.NUMERIC);
    Expr others = name.endsWith("_pop") ? count : typing.call("-", count, Exprs.bigint(1));
    Expr pairs = nonZero(typing.call("*", count, others));
    Expr moment = moment(count, x, y);
    if (exact) {
      return typing.call(name.startsWith("var") ? "(variance)" : "(deviation)", moment, pairs);
    }
    Expr result =
        switch (name) {
          case "corr" ->
              quotient(
                  moment,
                  typing.call(
                      "sqrt",
                      real(nonZero(typing.call("*", moment(count, x, x), moment(count, y, y))))));
          case "regr_slope" -> quotient(moment, nonZero(moment(count, x, x)));
          case "regr_intercept" ->
              quotient(
                  crossed(
                      of("sum", y),
                      of("sum", typing.call("*", x, x)),
                      of("sum", x),
                      of("sum", typing.call("*", x, y))),
                  nonZero(moment(count, x, x)));
          case "stddev", "stddev_samp", "stddev_pop" ->
              typing.call("sqrt", quotient(moment, pairs));
          default -> quotient(moment, pairs);
        };
    // A float that is no number has become NULL, and so is missing from a count.
    for (Expr value : arguments.stream().distinct().toList()) {
      if (value.type().equals(SqlType.DOUBLE)) {
        result =
            new Expr.Case(
                List.of(typing.call("<", of("count", asNumeric(value)), count)),
                List.of(
                    Exprs.when(Exprs.isNotNull(pairs), new Expr.Literal("NaN", SqlType.DOUBLE))),
                result,
                SqlType.DOUBLE);
      }
    }
    return result;
  }

  /** Returns the count times the sum of the products of two values' distances from their means. */
  private Expr moment(Expr count, Expr x, Expr y) {
    return crossed(count, of("sum", typing.call("*", x, y)), of("sum", x), of("sum", y));
  }

  private Expr crossed(Expr a, Expr b, Expr c, Expr d) {
    return typing.call("-", typing.call("*", a, b), typing.call("*", c, d));
  }

  private Expr of(String aggregate, Expr value) {
    return aggregates.call(aggregate, List.of(value), false, filter);
  }

  private Expr asNumeric(Expr value) {
    return value.type().equals(SqlType.DOUBLE) ? typing.call("(finite)", value) : value;
  }

  private Expr nonZero(Expr value) {
    return typing.call("nullif", value, new Expr.Literal("0", SqlType.NUMERIC));
  }

  private Expr real(Expr value) {
    return typing.implicit(value, SqlType.DOUBLE);
  }

  private Expr quotient(Expr dividend, Expr divisor) {
    return typing.call("/", real(dividend), real(divisor));
  }
}
