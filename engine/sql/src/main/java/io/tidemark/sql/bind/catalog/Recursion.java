package io.tidemark.sql.bind.catalog;

import com.google.common.collect.Streams;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.grammar.SqlParser.CommonTableContext;
import io.tidemark.sql.grammar.SqlParser.NamedTableContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.SetExpressionContext;
import io.tidemark.sql.grammar.SqlParser.SetOperationContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/**
 * Binds WITH RECURSIVE in a query of the catalog, by writing its steps out. The chains there lead
 * from an array type to its element, or from a view to its inputs, so their lengths are known. If a
 * further step finds a row, the query fails.
 */
public final class Recursion {
  private final Binding binding;
  private final BiFunction<SetExpressionContext, Scope, BoundQuery> terms;

  /** The step that a table's name stands for while the next is bound. */
  private final Map<CommonTableContext, Integer> current = new HashMap<>();

  public Recursion(Binding binding, BiFunction<SetExpressionContext, Scope, BoundQuery> terms) {
    this.binding = binding;
    this.terms = terms;
  }

  /** Binds a common table, if it is recursive. */
  public Optional<BoundQuery> bind(CommonTableContext table, Scope scope) {
    if (!(table.getParent() instanceof QueryContext query && query.recursive != null)) {
      return Optional.empty();
    }
    if (!binding.catalogTerms().isCatalogQuery()
        || table.query().getChildCount() > 1
        || !(table.query().setExpression() instanceof SetOperationContext union)
        || !union.operator.getText().equals("union")
        || Trees.getDescendants(union.setExpression(1)).stream()
            .noneMatch(node -> names(node, table))) {
      throw SqlException.unsupported("WITH RECURSIVE");
    }
    Integer step = current.get(table);
    return Optional.of(step != null ? step(step, table, scope) : whole(table, scope));
  }

  private static boolean names(ParseTree node, CommonTableContext table) {
    return node instanceof NamedTableContext named
        && named.qualifiedName().getText().equals(table.name().getText());
  }

  private BoundQuery whole(CommonTableContext table, Scope scope) {
    BoundQuery first = step(0, table, scope);
    int steps = binding.catalogTerms().longestChain();
    List<SqlType> types = Exprs.types(first.values());
    List<LogicalNode.Branch> branches = new ArrayList<>();
    branches.add(new LogicalNode.Branch(first.node(), first.values()));
    for (int number = 1; number <= steps; number++) {
      BoundQuery next = step(number, table, scope);
      if (next.outputs().size() != types.size()) {
        throw Errors.syntax("each UNION query must have the same number of columns");
      }
      branches.add(
          new LogicalNode.Branch(
              next.node(),
              Streams.zip(next.values().stream(), types.stream(), binding.typing()::implicit)
                  .toList()));
    }
    ColumnRef count = binding.ids().next(SqlType.BIGINT);
    LogicalNode check =
        new LogicalNode.Filter(
            new LogicalNode.Aggregate(
                step(steps + 1, table, scope).node(),
                List.of(),
                Map.of(count, LogicalNode.Aggregation.COUNT_ROWS)),
            List.of(
                Terms.call(
                    ">",
                    Terms.atMost(count, 0, "WITH RECURSIVE of further steps"),
                    Terms.integer(0))));
    List<ColumnRef> columns = binding.ids().next(types);
    branches.add(new LogicalNode.Branch(check, types.stream().map(Exprs::nullOf).toList()));
    return withoutRepeats(
        new BoundQuery(
            new LogicalNode.Union(branches, columns),
            OutputColumn.withValues(first.outputs(), columns)),
        table);
  }

  private BoundQuery step(int number, CommonTableContext table, Scope scope) {
    SetOperationContext union = (SetOperationContext) table.query().setExpression();
    if (number == 0) {
      return terms.apply(union.setExpression(0), scope).materialized(binding);
    }
    Integer outer = current.put(table, number - 1);
    BoundQuery rows = terms.apply(union.setExpression(1), scope.with(table)).materialized(binding);
    current.compute(table, (_, _) -> outer);
    return withoutRepeats(rows, table);
  }

  private static BoundQuery withoutRepeats(BoundQuery rows, CommonTableContext table) {
    return ((SetOperationContext) table.query().setExpression()).all != null
        ? rows
        : new BoundQuery(LogicalNodes.distinct(rows.node(), rows.columns()), rows.outputs());
  }
}
