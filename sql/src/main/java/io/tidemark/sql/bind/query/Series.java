package io.tidemark.sql.bind.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.logical.Node;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.sql.syntax.Limits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;

/** Binds {@code generate_series} of constant integers, as a list of its values. */
final class Series {
  private static final int MAX_ROWS = 100_000;

  private Series() {}

  static Node.Values bind(List<Expr> arguments, Binding binding) {
    List<Expr> bounds =
        arguments.stream().map(binding.typing()::settle).map(ConstantFolding::fold).toList();
    if (bounds.size() < 2 || bounds.size() > 3 || !bounds.stream().allMatch(Series::isInteger)) {
      throw SqlException.unsupported("generate_series of anything but constant integers");
    }
    boolean wide = bounds.stream().anyMatch(bound -> bound.type().equals(SqlType.BIGINT));
    SqlType type = wide ? SqlType.BIGINT : SqlType.INTEGER;
    BigInteger first = valueOf(bounds.get(0));
    BigInteger step = bounds.size() == 3 ? valueOf(bounds.get(2)) : BigInteger.ONE;
    if (step.signum() == 0) {
      throw Errors.of(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    BigInteger count =
        valueOf(bounds.get(1)).subtract(first).add(step).divide(step).max(BigInteger.ZERO);
    if (count.compareTo(BigInteger.valueOf(MAX_ROWS)) > 0) {
      throw Limits.tooLarge(MAX_ROWS, "values in generate_series");
    }
    binding.countNodes(count.longValue());
    List<List<Expr>> rows =
        Stream.iterate(first, step::add)
            .limit(count.longValue())
            .map(value -> List.<Expr>of(new Expr.Literal(value.toString(), type)))
            .toList();
    return new Node.Values(rows, List.of(binding.ids().next(type)));
  }

  private static boolean isInteger(Expr expr) {
    return expr instanceof Expr.Literal(String text, SqlType type)
        && text != null
        && (type.equals(SqlType.INTEGER) || type.equals(SqlType.BIGINT));
  }

  private static BigInteger valueOf(Expr literal) {
    return new BigInteger(requireNonNull(((Expr.Literal) literal).text()));
  }
}
