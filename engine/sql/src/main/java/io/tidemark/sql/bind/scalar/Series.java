package io.tidemark.sql.bind.scalar;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds {@code generate_series} of integers in FROM. A short one of constants is a list of its
 * values. A longer one comes in pieces, as does any other in a query.
 */
public final class Series {
  private static final String FUNCTION = "(series)";

  private static final int MAX_ROWS = 100_000;

  /** A view can join so many listed rows without storing the other side. */
  private static final int MAX_LISTED_ROWS = 4096;

  private static final int PIECE_ROWS = 1024;
  private static final int PIECES_IN_ONE = 64;
  private static final int MAX_PIECES = 1 << 16;

  private Series() {}

  /** Returns nothing for a series that is left to {@link RowFunctions}, as one array. */
  public static Optional<BoundQuery> bind(List<Expr> arguments, String name, Binding binding) {
    Expr.Call call = array(arguments, binding.typing());
    List<Expr> bounds = Expr.map(call.arguments(), ConstantFolding::fold);
    SqlType type = bounds.getFirst().type();
    boolean isConstant = bounds.stream().allMatch(Series::isInteger);
    LogicalNode.Values values = isConstant ? list(bounds, binding) : null;
    if (values != null) {
      return Optional.of(
          new BoundQuery(values, List.of(new OutputColumn(name, values.columns().getFirst()))));
    }
    return (binding.definesView() && !isConstant)
            || !(type.equals(SqlType.INTEGER) || type.equals(SqlType.BIGINT))
        ? Optional.empty()
        : Optional.of(inPieces(bounds, name, binding));
  }

  /** Returns the values as an array. */
  static Expr.Call array(List<Expr> arguments, Typing typing) {
    try {
      return typing.call(FUNCTION, arguments);
    } catch (SqlException e) {
      throw new SqlException(e.state(), e.getMessage().replace(FUNCTION, "generate_series"));
    }
  }

  /** Each level has the starts of the pieces that the next one fills in. */
  private static BoundQuery inPieces(List<Expr> bounds, String name, Binding binding) {
    Typing typing = binding.typing();
    SqlType type = bounds.getFirst().type();
    Expr last = bounds.get(1);
    Expr step = bounds.size() == 3 ? bounds.get(2) : new Expr.Literal("1", type);
    Expr exactStep = typing.implicit(step, SqlType.NUMERIC);
    LogicalNode rows = LogicalNodes.ONE_ROW;
    Expr from = bounds.getFirst();
    Expr to = last;
    for (long values = longestPiece(bounds); values >= PIECE_ROWS; values /= PIECES_IN_ONE) {
      Expr stride = typing.call("*", exactStep, Exprs.bigint(values));
      ColumnRef start = binding.ids().next(SqlType.NUMERIC);
      rows = unnest(rows, start, typing.call(FUNCTION, from, to, stride), binding);
      Expr reach = typing.call("+", start, typing.call("-", stride, exactStep));
      from = start;
      to =
          new Expr.Case(
              List.of(typing.call(">", step, Exprs.bigint(0))),
              List.of(typing.call("least", reach, last)),
              typing.call("greatest", reach, last),
              SqlType.NUMERIC);
    }
    ColumnRef value = binding.ids().next(type);
    Expr piece = typing.call(FUNCTION, typing.cast(from, type), typing.cast(to, type), step);
    return new BoundQuery(
        unnest(rows, value, piece, binding), List.of(new OutputColumn(name, value)));
  }

  /** Returns how many values a piece of the first level must have for those to be few enough. */
  private static long longestPiece(List<Expr> bounds) {
    double most = bounds.getFirst().type().equals(SqlType.INTEGER) ? 0x1p32 : 0x1p64;
    if (isInteger(bounds.get(0)) && isInteger(bounds.get(1))) {
      most = valueOf(bounds.get(1)).subtract(valueOf(bounds.get(0))).abs().doubleValue();
    }
    long values = PIECE_ROWS;
    while (most / (double) values > MAX_PIECES) {
      values *= PIECES_IN_ONE;
    }
    return values;
  }

  private static LogicalNode unnest(
      LogicalNode rows, ColumnRef element, Expr array, Binding binding) {
    return new LogicalNode.Unnest(
        rows, Map.of(element, array), binding.ids().next(SqlType.BIGINT), false);
  }

  /** Returns null if the list would be long. */
  private static LogicalNode.@Nullable Values list(List<Expr> bounds, Binding binding) {
    boolean wide = bounds.stream().anyMatch(bound -> bound.type().equals(SqlType.BIGINT));
    SqlType type = wide ? SqlType.BIGINT : SqlType.INTEGER;
    BigInteger first = valueOf(bounds.get(0));
    BigInteger step = bounds.size() == 3 ? valueOf(bounds.get(2)) : BigInteger.ONE;
    if (step.signum() == 0) {
      throw Errors.of(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    BigInteger count =
        valueOf(bounds.get(1)).subtract(first).add(step).divide(step).max(BigInteger.ZERO);
    if (binding.definesView() && count.doubleValue() > MAX_ROWS) {
      throw StatementLimits.tooLarge(MAX_ROWS, "values in generate_series");
    }
    // Releases up to 0.4.0 listed them all, and a replacement keeps the state of equal plans.
    if (count.doubleValue() > (binding.definesView() ? MAX_LISTED_ROWS : PIECE_ROWS)
        && binding.replacedPlan().filter(old -> lists(old, count.doubleValue())).isEmpty()) {
      return null;
    }
    binding.countNodes(count.longValue());
    List<List<Expr>> rows =
        Stream.iterate(first, step::add)
            .limit(count.longValue())
            .map(value -> List.<Expr>of(new Expr.Literal(value.toString(), type)))
            .toList();
    return new LogicalNode.Values(rows, List.of(binding.ids().next(type)));
  }

  private static boolean lists(Rel plan, double rows) {
    return (plan instanceof Rel.Values values && values.rows().size() == rows)
        || plan.inputs().stream().anyMatch(input -> lists(input, rows));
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
