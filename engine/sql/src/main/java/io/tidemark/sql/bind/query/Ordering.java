package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.ExpressionBinder;
import io.tidemark.sql.bind.scalar.SortItem;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.LimitContext;
import io.tidemark.sql.grammar.SqlParser.OffsetContext;
import io.tidemark.sql.grammar.SqlParser.OrderByContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Extension;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.Sorts;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The ORDER BY, LIMIT and OFFSET of a query. */
record Ordering(
    @Nullable OrderByContext orderBy,
    @Nullable LimitContext limit,
    @Nullable OffsetContext offset) {

  Ordering plus(QueryContext query) {
    return new Ordering(
        either(orderBy, query.orderBy(), "ORDER BY"),
        either(limit, query.limit(), "LIMIT"),
        either(offset, query.offset(), "OFFSET"));
  }

  private static <T> @Nullable T either(@Nullable T first, @Nullable T second, String clause) {
    if (first != null && second != null) {
      throw Errors.syntax("multiple " + clause + " clauses not allowed");
    }
    return first != null ? first : second;
  }

  List<SortItem> items(Function<ExpressionContext, Expr> bind) {
    return SortItem.of(orderBy, bind);
  }

  /** Sorts and cuts a query that is not a SELECT, so that ORDER BY sees only its outputs. */
  BoundQuery applyTo(BoundQuery unordered, Scope scope, QueryBinder queries) {
    Binding binding = queries.binding();
    Scope outputs = scope.nest(new Namespace(List.of(), unordered.outputs()));
    TargetList targets =
        new TargetList(
            unordered.outputs(),
            queries.expressions(outputs, Clause.plain("ORDER BY")),
            binding.typing());
    List<SortItem> items = items(key -> targets.sortValue(key, "ORDER BY"));
    if (SortItem.values(items).stream().anyMatch(Subqueries::occurIn)) {
      throw SqlException.unsupported("a subquery in the ORDER BY of a set operation or VALUES");
    }
    Extension extension = new Extension(unordered.node(), binding.ids());
    List<LogicalNode.Order> order = SortItem.order(items, extension::columnFor);
    return new BoundQuery(
        sort(extension.node(), order, binding.inputOrder(unordered.values()), scope, queries),
        unordered.outputs());
  }

  LogicalNode sort(
      LogicalNode input,
      List<LogicalNode.Order> order,
      InputOrder given,
      Scope scope,
      QueryBinder queries) {
    Binding binding = queries.binding();
    ExpressionBinder counts = queries.expressions(scope, Clause.plain("LIMIT or OFFSET"));
    Expr skipped = offset == null ? null : counts.bind(offset.expression());
    LogicalNode.Sort sort =
        new LogicalNode.Sort(
            input,
            order,
            rowCount(
                skipped, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, binding),
            rowCount(
                limitValue(counts), "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, binding));
    if (order.isEmpty() && !sort.dropsRows()) {
      return input;
    }
    LogicalNode.Sort kept = (LogicalNode.Sort) given.keptBy(sort);
    if (!binding.definesView()) {
      return kept;
    }
    LogicalNode rows = Sorts.asRanking(kept, binding.ids());
    return kept.order().isEmpty() ? rows : new LogicalNode.Ordered(rows, kept.order(), false);
  }

  private @Nullable Expr limitValue(ExpressionBinder counts) {
    if (limit == null) {
      return null;
    }
    if (limit.fetch != null) {
      return limit.primary() == null ? Exprs.bigint(1) : counts.bind(limit.primary());
    }
    return limit.expression() == null ? null : counts.bind(limit.expression());
  }

  private static @Nullable Expr rowCount(
      @Nullable Expr given, String clause, SqlState ifNegative, Binding binding) {
    if (given == null) {
      return null;
    }
    if (Subqueries.occurIn(given) || !Exprs.isConstant(given)) {
      throw SqlException.unsupported("a subquery or an outer column in " + clause);
    }
    Expr count = ConstantFolding.fold(binding.typing().argument(given, SqlType.BIGINT, clause));
    if (count instanceof Expr.Literal literal) {
      if (literal.text() == null) {
        return null;
      }
      if (literal.text().startsWith("-")) {
        throw Errors.of(ifNegative, "%s must not be negative", clause);
      }
    }
    return count;
  }
}
