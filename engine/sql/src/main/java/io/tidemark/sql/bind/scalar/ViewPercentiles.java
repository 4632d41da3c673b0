package io.tidemark.sql.bind.scalar;

import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.number.Percentiles;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds a view's exact percentiles, to formulas over a count and the two values nearest to each.
 */
record ViewPercentiles(
    Binding binding, Aggregates into, SortItem order, @Nullable Expr filter, boolean interpolates) {
  /** Takes one fraction, or an array of them. */
  Expr of(Expr fractions, SqlType type) {
    if (!(ConstantFolding.fold(fractions) instanceof Expr.Literal constant)) {
      throw SqlException.unsupported("a fraction that is no constant, in a materialized view,");
    }
    if (constant.text() == null) {
      var _ = into.countRows(null);
      return Exprs.nullOf(type);
    }
    Vector given = Evaluator.valueOf(constant);
    if (!(given instanceof ObjectVector array && array.values[0] instanceof Vector each)) {
      return at(Percentiles.fraction(given, 0));
    }
    Expr rows = into.countRows(Aggregates.present(order.value(), filter));
    return Exprs.when(
        Exprs.test(">", rows, Exprs.bigint(0)),
        Exprs.array(
            IntStream.range(0, each.size)
                .mapToObj(i ->
                    each.isNull(i)
                        ? Exprs.nullOf(order.value().type())
                        : at(Percentiles.fraction(each, i)))
                .toList(),
            type));
  }

  private Expr at(double fraction) {
    Typing typing = binding.typing();
    Expr value = order.value();
    Expr present = Aggregates.present(value, filter);
    Expr item =
        typing.call(
            "||",
            new Expr.Literal(fraction + ":", SqlType.TEXT),
            new Collecting(binding).item(value, List.of(order)));
    Expr pair =
        typing.cast(
            into.add(
                new LogicalNode.Aggregation(
                    AggregateCall.Function.PERCENTILE, item, false, present),
                SqlType.arrayOf(SqlType.TEXT)),
            SqlType.arrayOf(value.type()));
    Expr first = typing.call("[]", pair, Terms.integer(1));
    Expr second = typing.call("[]", pair, Terms.integer(2));
    Expr share = Typing.literal(Double.toString(fraction), SqlType.DOUBLE);
    Expr rows = into.countRows(present);
    Expr exact = typing.call("*", share, typing.call("-", rows, Terms.integer(1)));
    Expr place = typing.call("floor", exact);
    if (!interpolates) {
      Expr passed = typing.call("+", place, Terms.integer(1));
      return Terms.choose(typing.call(">", typing.call("*", share, rows), passed), second, first);
    }
    Expr step = typing.call("*", typing.call("-", second, first), typing.call("-", exact, place));
    return Terms.choose(typing.call("=", exact, place), first, typing.call("+", first, step));
  }
}
