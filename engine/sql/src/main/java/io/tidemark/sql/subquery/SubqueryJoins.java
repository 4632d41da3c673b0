package io.tidemark.sql.subquery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Domains;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Extension;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.logical.Sorts;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A plan that grows a join for each subquery that its expressions use. */
public final class SubqueryJoins {
  private final Subqueries subqueries;
  private final ColumnIds ids;
  private final ListMultimap<Expr, Joined> joined = ArrayListMultimap.create();
  private LogicalNode node;

  /** The conditions under which the subquery that is being joined is reached. */
  private List<Expr> reached = List.of();

  /** Whether that subquery has been left out for the other rows. */
  private boolean narrowed;

  /** What stands for a subquery in the rows that meet some conditions. */
  private record Joined(Expr value, List<Expr> conditions) {}

  SubqueryJoins(LogicalNode rows, Subqueries subqueries, ColumnIds ids) {
    this.node = rows;
    this.subqueries = subqueries;
    this.ids = ids;
  }

  /** Returns the rows with the columns that the expressions from {@link #resolve} read. */
  public LogicalNode node() {
    return node;
  }

  /** Returns the rows that meet a condition. */
  public LogicalNode where(Expr condition) {
    List<Expr> plain = new ArrayList<>(Exprs.conjuncts(List.of(condition)));
    List<Expr> withSubqueries = Exprs.take(plain, Subqueries::occurIn);
    node = LogicalNodes.filter(node, plain);
    for (Expr conjunct : withSubqueries) {
      if (!semiJoin(conjunct)) {
        Expr resolved = resolve(conjunct);
        node = new LogicalNode.Filter(node, List.of(resolved));
      }
      LogicalNodes.checkSize(node);
    }
    return node;
  }

  /** Returns an equal expression without subqueries. */
  public Expr resolve(Expr expr) {
    return Subqueries.occurIn(expr) ? resolve(expr, List.of()) : expr;
  }

  private Expr resolve(Expr expr, List<Expr> conditions) {
    Expr resolved = Reached.mapChildren(expr, conditions, this::resolve);
    if (!Subqueries.isPlaceholder(resolved)) {
      return resolved;
    }
    for (Joined earlier : joined.get(resolved)) {
      if (conditions.containsAll(earlier.conditions())) {
        return earlier.value();
      }
    }
    reached = conditions;
    narrowed = false;
    Expr value =
        switch (subqueries.get(resolved)) {
          case Subqueries.Scalar scalar -> scalar(scalar.rows(), scalar.value());
          case Subqueries.Exists exists -> exists(exists.rows());
          case Subqueries.Any any -> any(any, Subqueries.operandOf(resolved));
        };
    joined.put(resolved, new Joined(value, narrowed ? conditions : List.of()));
    return value;
  }

  /** Applies a condition as a semi or anti join, if it has one of their forms. */
  private boolean semiJoin(Expr condition) {
    boolean negated = condition instanceof Expr.Call call && call.function().equals(Exprs.NOT);
    Expr test = negated ? condition.children().getFirst() : condition;
    if (!Subqueries.isPlaceholder(test)) {
      return false;
    }
    Subqueries.Subquery subquery = subqueries.get(test);
    LogicalNode rows =
        switch (subquery) {
          case Subqueries.Exists exists -> exists.rows();
          case Subqueries.Any any when !negated ->
              matches(any, resolve(Subqueries.operandOf(test)));
          case Subqueries.Any _, Subqueries.Scalar _ -> null;
        };
    if (rows == null) {
      return false;
    }
    Expr check = Exprs.TRUE;
    // One that reads no outer column is computed whole for the first outer row anyway.
    if (!LogicalNodes.correlations(subquery.rows()).isEmpty()) {
      Deferral deferral = new Deferral(rows, ids);
      node =
          LogicalNodes.filter(
              node, Exprs.conjuncts(List.of(Failures.raise(deferral.outerError()))));
      rows = deferral.rows();
      check = Failures.raise(deferral.rowError());
    }
    node =
        new Decorrelator(Correlation.of(node, rows, ids), ids)
            .semiJoin(negated ? JoinKind.ANTI : JoinKind.SEMI, check);
    return true;
  }

  private Expr scalar(LogicalNode rows, Expr value) {
    if (!LogicalNodes.isOneRow(rows)) {
      List<Expr> found =
          aggregate(
              rows, value.type(), LogicalNode.Aggregation.of(AggregateCall.Function.MIN, value));
      return Exprs.when(Exprs.test("at most one row", found.getFirst()), found.getLast());
    }
    // Computed where it is used, the select list does not fail in a CASE branch that is not taken.
    if (rows instanceof LogicalNode.Extend extend) {
      return attach(extend.input()).raising(Exprs.substitute(value, extend.definitions()));
    }
    return attach(rows).raising(value);
  }

  private Expr exists(LogicalNode rows) {
    ColumnRef count = ids.next(SqlType.BIGINT);
    return attach(
            new LogicalNode.Aggregate(
                rows, List.of(), Map.of(count, LogicalNode.Aggregation.COUNT_ROWS)))
        .raising(Exprs.test(">", count, Exprs.bigint(0)));
  }

  /** True for a match. Otherwise NULL if some comparison was, which takes a NULL on either side. */
  private Expr any(Subqueries.Any any, Expr operand) {
    Extension extension = new Extension(node, ids);
    Expr caught = Failures.valueOrNull(ConstantFolding.fold(operand));
    Expr probe = Exprs.isConstant(operand) ? caught : extension.columnFor(caught);
    node = extension.node();
    // The counts raise the errors of the subquery's values, unless one of the others matches.
    Expr value = new Expr.Call(Functions.VALUE_OR_NULL, List.of(any.value()), any.value().type());
    // The match and the counts each compute the rows, and must see the same.
    LogicalNode rows = Sorts.withoutSortedTies(any.rows(), Exprs.columns(List.of(any.value())));
    Expr found = exists(matches(new Subqueries.Any(rows, any.operator(), value), probe));
    List<Expr> counts =
        aggregate(
            rows,
            SqlType.BIGINT,
            LogicalNode.Aggregation.of(AggregateCall.Function.COUNT, any.value()));
    Expr empty = Exprs.test("=", counts.getFirst(), Exprs.bigint(0));
    Expr noNulls =
        Exprs.and(
            List.of(Exprs.test("=", counts.getFirst(), counts.getLast()), Exprs.isNotNull(probe)));
    Expr truth =
        new Expr.Case(
            List.of(found, empty, noNulls),
            List.of(Exprs.TRUE, Exprs.FALSE, Exprs.FALSE),
            Exprs.nullOf(SqlType.BOOLEAN),
            SqlType.BOOLEAN);
    return Failures.unless(Failures.errorOf(operand), truth);
  }

  private static LogicalNode matches(Subqueries.Any any, Expr operand) {
    return new LogicalNode.Filter(
        any.rows(), List.of(Exprs.test(any.operator(), operand, any.value())));
  }

  /** Attaches the number of rows and one further aggregate of the given type. */
  private List<Expr> aggregate(LogicalNode rows, SqlType type, LogicalNode.Aggregation other) {
    List<ColumnRef> columns = ids.next(List.of(SqlType.BIGINT, type));
    Deferral deferral =
        attach(
            new LogicalNode.Aggregate(
                rows,
                List.of(),
                Exprs.zip(columns, List.of(LogicalNode.Aggregation.COUNT_ROWS, other))));
    return Expr.map(List.copyOf(columns), deferral::raising);
  }

  private Deferral attach(LogicalNode oneRow) {
    Deferral deferral = new Deferral(oneRow, ids);
    node = whereReached(new Decorrelator(Correlation.of(node, deferral.rows(), ids), ids).attach());
    LogicalNodes.checkSize(node);
    return deferral;
  }

  /** What could not be deferred must not be computed for rows that never reach the subquery. */
  private LogicalNode whereReached(LogicalNode attached) {
    if (!(attached instanceof LogicalNode.Join join)) {
      return LogicalNodes.mapInputs(attached, this::whereReached);
    }
    LogicalNode guarded = Domains.narrowed(join, reached);
    narrowed |= !guarded.equals(join);
    return guarded;
  }
}
