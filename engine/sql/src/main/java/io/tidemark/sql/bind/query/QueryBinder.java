package io.tidemark.sql.bind.query;

import com.google.common.base.Ascii;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.catalog.Recursion;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.ExpressionBinder;
import io.tidemark.sql.grammar.SqlParser;
import io.tidemark.sql.grammar.SqlParser.CommonTableContext;
import io.tidemark.sql.grammar.SqlParser.NamedTableContext;
import io.tidemark.sql.grammar.SqlParser.NestedTermContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.RowContext;
import io.tidemark.sql.grammar.SqlParser.SelectTermContext;
import io.tidemark.sql.grammar.SqlParser.SetExpressionContext;
import io.tidemark.sql.grammar.SqlParser.SetOperationContext;
import io.tidemark.sql.grammar.SqlParser.TableTermContext;
import io.tidemark.sql.grammar.SqlParser.TargetContext;
import io.tidemark.sql.grammar.SqlParser.ValuesTermContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.logical.Sorts;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.sql.subquery.SubqueryJoins;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Binds a query: WITH, a SELECT or a set operation, ORDER BY and LIMIT. */
public final class QueryBinder {
  private final Binding binding;
  private final Recursion recursion;
  private final Map<CommonTableContext, Boolean> shared = new HashMap<>();
  private int commonTableDepth;

  public QueryBinder(Binding binding) {
    this.binding = binding;
    this.recursion = new Recursion(binding, this::bind);
  }

  /** Returns a binder for a clause's expressions, whose subqueries come back here. */
  public ExpressionBinder expressions(Scope scope, Clause clause) {
    return new ExpressionBinder(binding, scope, clause, this::bind);
  }

  /** Binds the list of RETURNING. */
  public List<OutputColumn> returned(List<TargetContext> targets, Scope scope) {
    return TargetList.bind(
        targets, true, scope, expressions(scope, Clause.plain("RETURNING")), binding);
  }

  public BoundQuery bind(QueryContext query, Scope outer) {
    return bind(query, outer, new Ordering(null, null, null));
  }

  /** Clauses after a query in parentheses count as its own, and so can sort by its input. */
  private BoundQuery bind(QueryContext query, Scope outer, Ordering after) {
    Scope scope = withCommonTables(query.commonTable(), outer);
    Ordering ordering = after.plus(query);
    BoundQuery bound =
        switch (query.setExpression()) {
          case NestedTermContext nested -> bind(nested.query(), scope, ordering);
          case SelectTermContext term ->
              new SelectBinder(this, term.select(), scope).bind(ordering);
          default -> ordering.applyTo(bind(query.setExpression(), scope), scope, this);
        };
    LogicalNodes.checkSize(bound.node());
    return bound;
  }

  public Scope withCommonTables(List<CommonTableContext> tables, Scope outer) {
    Scope scope = outer;
    Set<String> names = new HashSet<>();
    for (CommonTableContext table : tables) {
      String name = table.name().getText();
      if (!names.add(name)) {
        throw Errors.of(
            SqlState.DUPLICATE_ALIAS, "WITH query name \"%s\" specified more than once", name);
      }
      if (names.size() > StatementLimits.TABLES) {
        throw StatementLimits.tooComplex(
            "it has more than " + StatementLimits.TABLES + " WITH queries");
      }
      // Each use binds it again. This reports the errors of one that is never used, and gives its
      // parameters their types before the rest of the statement can.
      if (countUses(table.getParent(), name) == countUses(table, name)
          || !Trees.findAllTokenNodes(table, SqlParser.PARAMETER).isEmpty()) {
        commonTable(table, scope);
      }
      scope = scope.with(table);
    }
    return scope;
  }

  BoundQuery commonTable(CommonTableContext table, Scope scope) {
    if (++commonTableDepth > StatementLimits.PLAN_DEPTH) {
      throw StatementLimits.tooComplex(
          "it has a chain of more than " + StatementLimits.PLAN_DEPTH + " WITH queries");
    }
    BoundQuery query =
        recursion
            .bind(table, scope)
            .orElseGet(() -> bind(table.query(), scope).materialized(binding));
    commonTableDepth--;
    String name = table.name().getText();
    // Each use computes the query again, and all uses must see the same rows.
    boolean isShared = shared.computeIfAbsent(table, _ -> countUses(table.getParent(), name) > 1);
    return new BoundQuery(
        isShared
            ? Sorts.withoutAnyTies(
                InputOrder.numbered(query.node(), binding.ids()),
                Exprs.columns(query.values()),
                SpareColumns.in(query.node(), binding))
            : query.node(),
        OutputColumn.renamed(query.outputs(), Names.of(table.nameList()), name));
  }

  private static int countUses(ParseTree tree, String name) {
    boolean namesTable = tree instanceof NamedTableContext || tree instanceof TableTermContext;
    int uses = 0;
    for (int i = 0; i < tree.getChildCount(); i++) {
      ParseTree child = tree.getChild(i);
      uses +=
          namesTable && child instanceof QualifiedNameContext && child.getText().equals(name)
              ? 1
              : countUses(child, name);
    }
    return uses;
  }

  private BoundQuery bind(SetExpressionContext term, Scope scope) {
    return switch (term) {
      case SelectTermContext select ->
          new SelectBinder(this, select.select(), scope).bind(new Ordering(null, null, null));
      case NestedTermContext nested -> bind(nested.query(), scope);
      case ValuesTermContext values -> values(values, scope);
      case TableTermContext table -> {
        FromBinder.Bound from = new FromBinder(this, scope).named(table.qualifiedName(), null);
        yield new BoundQuery(from.node(), from.names().columns());
      }
      case SetOperationContext operation ->
          new SetOperations(binding)
              .combine(
                  Ascii.toUpperCase(operation.operator.getText()),
                  operation.all != null,
                  bind(operation.setExpression(0), scope),
                  bind(operation.setExpression(1), scope));
      default -> throw Errors.unknownRule(term);
    };
  }

  private BoundQuery values(ValuesTermContext values, Scope scope) {
    List<List<Expr>> rows =
        rows(
            values,
            scope,
            () -> {
              throw Errors.syntax("DEFAULT is not allowed in this context");
            });
    List<List<Expr>> columns =
        transpose(rows).stream().map(cells -> binding.typing().unify(cells, "VALUES")).toList();
    return table(transpose(columns));
  }

  /** Binds the cells of VALUES, leaving open types open. */
  public List<List<Expr>> rows(ValuesTermContext values, Scope scope, Supplier<Expr> forDefault) {
    ExpressionBinder cells = expressions(scope.nest(Namespace.EMPTY), Clause.plain("VALUES"));
    List<List<Expr>> rows = new ArrayList<>();
    for (RowContext row : values.row()) {
      rows.add(row.cell().stream().map(cell -> cells.bind(cell).orElseGet(forDefault)).toList());
      if (rows.getLast().size() != rows.getFirst().size()) {
        throw Errors.syntax("VALUES lists must all be the same length");
      }
    }
    return rows;
  }

  /** Makes a query of rows with equal types. */
  public BoundQuery table(List<List<Expr>> rows) {
    List<ColumnRef> columns = binding.ids().next(Exprs.types(rows.getFirst()));
    List<OutputColumn> outputs =
        IntStream.range(0, columns.size())
            .mapToObj(i -> new OutputColumn("column" + (i + 1), columns.get(i)))
            .toList();
    boolean constant =
        rows.stream()
            .flatMap(List::stream)
            .allMatch(cell -> Exprs.isConstant(cell) && !Subqueries.occurIn(cell));
    return new BoundQuery(
        constant
            ? new LogicalNode.Values(rows, columns)
            : new LogicalNode.Union(rows.stream().map(this::computedRow).toList(), columns),
        outputs);
  }

  private LogicalNode.Branch computedRow(List<Expr> row) {
    binding.countTable();
    SubqueryJoins joins = binding.subqueries().over(LogicalNodes.ONE_ROW);
    List<Expr> values = Expr.map(row, joins::resolve);
    return new LogicalNode.Branch(joins.node(), values);
  }

  private static List<List<Expr>> transpose(List<List<Expr>> rows) {
    return IntStream.range(0, rows.getFirst().size())
        .mapToObj(i -> rows.stream().map(row -> row.get(i)).toList())
        .toList();
  }

  Binding binding() {
    return binding;
  }
}
