package io.tidemark.sql.bind.scalar;

import com.google.common.base.Ascii;
import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.number.Percentiles;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds the aggregates with WITHIN GROUP. A window over each group finds an exact result before the
 * rows are grouped.
 */
final class OrderedSets {
  private static final String APPROXIMATE = "approx_percentile";
  static final Set<String> NAMES =
      Set.of(APPROXIMATE, "percentile_cont", "percentile_disc", "mode");

  private OrderedSets() {}

  static Expr bind(
      String name,
      List<Expr> direct,
      List<SortItem> order,
      @Nullable Expr filter,
      Aggregates into,
      Binding binding) {
    boolean isApproximate = name.equals(APPROXIMATE);
    if (!NAMES.contains(name) || (binding.definesView() && name.equals("mode"))) {
      throw SqlException.unsupported(
          name + " WITHIN GROUP" + (binding.definesView() ? " in a materialized view" : ""));
    }
    if (order.isEmpty()) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE,
          "WITHIN GROUP is required for ordered-set aggregate %s",
          name);
    }
    Typing typing = binding.typing();
    Expr value = order.getFirst().value();
    if (name.equals("percentile_cont") && value.type().kind() == SqlType.Kind.TIME) {
      value = typing.implicit(value, SqlType.INTERVAL);
    } else if (isApproximate
        || (name.equals("percentile_cont") && !value.type().equals(SqlType.INTERVAL))) {
      value = convertible(value, SqlType.DOUBLE) ? typing.implicit(value, SqlType.DOUBLE) : null;
    }
    boolean several = !direct.isEmpty() && direct.getFirst().type().element() != null;
    SqlType fraction = several ? SqlType.arrayOf(SqlType.DOUBLE) : SqlType.DOUBLE;
    if (value == null
        || order.size() != 1
        || direct.size() != (name.equals("mode") ? 0 : 1)
        || (several && (isApproximate || value.type().element() != null))
        || !direct.stream().allMatch(each -> convertible(each, fraction))) {
      throw Aggregates.undefined(name, Exprs.concat(direct, SortItem.values(order)));
    }
    List<Expr> fractions = Expr.map(direct, each -> typing.implicit(each, fraction));
    into.requireGrouped(fractions);
    if (isApproximate) {
      return approximate(value, filter, fractions.getFirst(), order.getFirst().descending(), into);
    }
    SqlType type = several ? SqlType.arrayOf(value.type()) : value.type();
    if (binding.definesView()) {
      SortItem all = new SortItem(value, order.getFirst().descending(), false);
      return new ViewPercentiles(binding, into, all, filter, name.equals("percentile_cont"))
          .of(fractions.getFirst(), type);
    }
    Expr counted = filter == null ? value : Exprs.when(filter, value);
    SortItem sorted = new SortItem(counted, order.getFirst().descending(), false);
    Expr result =
        into.beforeGrouping()
            .add(
                new Windows.Window(List.of(), List.of(sorted)),
                new WindowCall(
                    WindowCall.Function.valueOf(Ascii.toUpperCase(name)),
                    Exprs.concat(List.of(counted), fractions),
                    WindowCall.Frame.DEFAULT,
                    type));

    return into.add(LogicalNode.Aggregation.of(AggregateCall.Function.MIN, result), type);
  }

  private static Expr approximate(
      Expr value, @Nullable Expr filter, Expr fraction, boolean descending, Aggregates into) {
    if (ConstantFolding.fold(fraction) instanceof Expr.Literal constant
        && constant.text() != null) {
      // A bad constant must fail the statement, and not each read of a view.
      var _ = Percentiles.fraction(Evaluator.valueOf(constant), 0);
    }
    Expr histogram =
        into.add(
            new LogicalNode.Aggregation(AggregateCall.Function.HISTOGRAM, value, false, filter),
            SqlType.arrayOf(SqlType.DOUBLE));
    return Percentiles.ofHistogram(histogram, fraction, Exprs.bool(descending));
  }

  private static boolean convertible(Expr value, SqlType type) {
    return Functions.canCast(value.type(), type, CastContext.IMPLICIT);
  }
}
