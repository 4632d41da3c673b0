package io.tidemark.sql.optimize;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A relational plan, and the logical value that each of its positions holds. */
record PlanLayout(Rel rel, List<Expr> values) {
  int positionOf(Expr value) {
    int position = values.indexOf(value);
    if (position < 0) {
      throw new InvariantViolation("%s is not among %s".formatted(value, values));
    }
    return position;
  }

  List<Integer> positionsOf(List<? extends Expr> wanted) {
    return wanted.stream().map(this::positionOf).toList();
  }

  AggregateCall lower(LogicalNode.Aggregation call, SqlType type) {
    return new AggregateCall(
        call.function(),
        call.argument() == null ? AggregateCall.NONE : positionOf(call.argument()),
        call.distinct(),
        call.filter() == null ? AggregateCall.NONE : positionOf(call.filter()),
        type);
  }

  /** Rewrites column ids as positions. */
  Expr resolve(Expr expr) {
    return Exprs.mapColumns(expr, column -> new ColumnRef(positionOf(column), column.type()));
  }

  /** Returns a layout with exactly these values, in as few projections as is worthwhile. */
  PlanLayout project(List<Expr> wanted) {
    return new PlanLayout(project(rel, Expr.map(wanted, this::resolve)), wanted);
  }

  private static Rel project(Rel input, List<Expr> expressions) {
    List<ColumnRef> columns = Exprs.positions(input.types());
    if (expressions.equals(columns)) {
      return input;
    }
    if (input instanceof Rel.Values values
        && values.rows().size() == 1
        && values.types().isEmpty()) {
      return new Rel.Values(List.of(expressions), Exprs.types(expressions));
    }
    if (input instanceof Rel.Project inner) {
      Map<ColumnRef, Expr> definitions = Exprs.zip(columns, inner.expressions());
      if (computesNothingTwice(expressions, definitions)
          && expressions.stream().allMatch(e -> Exprs.canInline(e, definitions))) {
        return project(
            inner.input(), Expr.map(expressions, e -> ConstantFolding.inline(e, definitions)));
      }
    }
    return new Rel.Project(input, expressions);
  }

  private static boolean computesNothingTwice(
      List<Expr> expressions, Map<ColumnRef, Expr> definitions) {
    Set<ColumnRef> computed = new HashSet<>();
    return expressions.stream()
        .flatMap(e -> Exprs.columnUses(e).stream())
        .filter(column -> !requireNonNull(definitions.get(column)).children().isEmpty())
        .allMatch(computed::add);
  }
}
