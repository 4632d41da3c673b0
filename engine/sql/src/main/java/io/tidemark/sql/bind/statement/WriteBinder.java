package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.OnConflict;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.query.QueryBinder;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.ExpressionBinder;
import io.tidemark.sql.grammar.SqlParser.AssignmentContext;
import io.tidemark.sql.grammar.SqlParser.CellContext;
import io.tidemark.sql.grammar.SqlParser.DeleteContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.InsertContext;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.ReturningContext;
import io.tidemark.sql.grammar.SqlParser.TruncateContext;
import io.tidemark.sql.grammar.SqlParser.UpdateContext;
import io.tidemark.sql.grammar.SqlParser.ValuesTermContext;
import io.tidemark.sql.grammar.SqlParser.WriteContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.sql.optimize.Optimizer;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds INSERT, UPDATE, DELETE and TRUNCATE. */
final class WriteBinder {
  /** Stands for the word DEFAULT until its column is known. */
  private static final Expr DEFAULT = new Expr.Literal("DEFAULT", SqlType.BOOLEAN);

  private final Binding binding;
  private final QueryBinder queries;

  WriteBinder(Binding binding) {
    this.binding = binding;
    this.queries = new QueryBinder(binding);
  }

  Statement bind(WriteContext write) {
    return switch (write) {
      case InsertContext insert -> insert(insert);
      case UpdateContext update -> update(update);
      case TruncateContext truncate ->
          new Statement.Truncate(
              truncate.qualifiedName().stream()
                  .map(name -> {
                    var _ =
                        binding.catalog().access().schema(binding.names().existing(name).schema());
                    return table(name, binding).id();
                  })
                  .distinct()
                  .toList());
      case DeleteContext delete -> {
        Relation.Table table = table(delete.qualifiedName(), binding);
        Expr condition = condition(scopeOf(table, delete.name()), delete.expression());
        noteIfRead(table);
        yield new Statement.Delete(table.id(), condition);
      }
      default -> throw Errors.unknownRule(write);
    };
  }

  /** Binds the RETURNING of a write, if it has one. */
  @Nullable Returning returning(WriteContext write) {
    ReturningContext clause = write.getRuleContext(ReturningContext.class, 0);
    if (clause == null) {
      return null;
    }
    Relation.Table table = table(write.getRuleContext(QualifiedNameContext.class, 0), binding);
    Scope scope = scopeOf(table, write.getRuleContext(NameContext.class, 0));
    List<Expr> values = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    for (OutputColumn output : queries.returned(clause.target(), scope)) {
      if (Subqueries.occurIn(output.value())) {
        throw SqlException.unsupported("a subquery in RETURNING");
      }
      if (!Exprs.columnUses(output.value()).isEmpty()) {
        binding.noteUsed(table);
      }
      Expr value = binding.catalogTerms().named(binding.typing().settle(output.value()));
      values.add(ConstantFolding.fold(value));
      columns.add(new Column(output.name(), value.type()));
    }
    return new Returning(List.copyOf(values), List.copyOf(columns));
  }

  static Relation.Table table(QualifiedNameContext name, Binding binding) {
    Relation relation = binding.find(name);
    if (relation instanceof Relation.Table table) {
      return table;
    }
    throw Errors.of(
        SqlState.WRONG_OBJECT_TYPE,
        "cannot change \"%s\": only tables can be written",
        relation.name());
  }

  private Statement insert(InsertContext insert) {
    Relation.Table table = table(insert.qualifiedName(), binding);
    List<Integer> positions = Names.positions(table, insert.nameList());
    UnaryOperator<List<Expr>> complete =
        values -> fullRow(table, positions, values, insert.nameList() != null);
    Scope scope = queries.withCommonTables(insert.commonTable(), Scope.ROOT);
    QueryContext query = insert.query();
    BoundQuery rows;
    if (query == null) {
      rows = queries.table(List.of(complete.apply(List.of())));
    } else if (query.getChildCount() == 1
        && query.setExpression() instanceof ValuesTermContext values) {
      // Each cell converts to its column's type, not to a type common to all rows.
      List<List<Expr>> given = queries.rows(values, scope, () -> DEFAULT);
      binding.countNodes((long) given.size() * (table.columns().size() - given.getFirst().size()));
      rows = queries.table(given.stream().map(complete).toList());
    } else {
      BoundQuery source = queries.bind(query, scope);
      return insert(insert, table, source.node(), complete.apply(source.values()));
    }
    return insert(insert, table, rows.node(), rows.values());
  }

  private Statement insert(
      InsertContext insert, Relation.Table table, LogicalNode rows, List<Expr> row) {
    List<Expr> proposed = new ArrayList<>(row);
    if (insert.onConflict() != null
        && (insert.onConflict().nameList() != null || insert.onConflict().name() != null)) {
      binding.noteUsed(table);
    }
    OnConflict action =
        insert.onConflict() == null
            ? null
            : new ConflictBinder(this, table, proposed).bind(insert.onConflict(), insert.name());
    return new Statement.Insert(table.id(), Optimizer.optimize(rows, proposed), action);
  }

  private List<Expr> fullRow(
      Relation.Table table, List<Integer> positions, List<Expr> values, boolean listed) {
    if (values.size() > positions.size()) {
      throw Errors.syntax("INSERT has more expressions than target columns");
    }
    if (listed && values.size() < positions.size()) {
      throw Errors.syntax("INSERT has more target columns than expressions");
    }
    List<Expr> row = new ArrayList<>();
    IntStream.range(0, table.columns().size())
        .forEach(column -> row.add(ColumnDefault.of(table, column, binding.inputs().zone())));
    for (int i = 0; i < values.size(); i++) {
      int position = positions.get(i);
      row.set(position, assigned(values.get(i), table, position));
    }
    return List.copyOf(row);
  }

  private Expr assigned(Expr value, Relation.Table table, int column) {
    return value.equals(DEFAULT)
        ? ColumnDefault.of(table, column, binding.inputs().zone())
        : binding
            .typing()
            .assign(
                binding.catalogTerms().storedAs(value, table.columns().get(column).type()),
                table.columns().get(column));
  }

  private Statement update(UpdateContext update) {
    Relation.Table table = table(update.qualifiedName(), binding);
    Scope scope = scopeOf(table, update.name());
    Expr condition = condition(scope, update.expression());
    List<Expr> newRow = newRow(table, scope, update.assignment());
    noteIfRead(table);
    return new Statement.Update(table.id(), condition, newRow);
  }

  /** An UPDATE or DELETE that names a column learns something of the rows. */
  private void noteIfRead(Relation.Table table) {
    if (!binding.namedColumns().isEmpty()) {
      binding.noteUsed(table);
    }
  }

  /** Returns what a row becomes, whose columns come first in the scope. */
  List<Expr> newRow(Relation.Table table, Scope scope, List<AssignmentContext> assignments) {
    ExpressionBinder expressions = queries.expressions(scope, Clause.plain("UPDATE"));
    List<Expr> row = new ArrayList<>(Exprs.positions(table.types()));
    Set<String> assigned = new HashSet<>();
    for (AssignmentContext assignment : assignments) {
      boolean single = assignment.name() != null;
      List<String> names =
          single ? List.of(assignment.name().getText()) : Names.of(assignment.nameList());
      List<CellContext> cells = single ? List.of(assignment.cell()) : assignment.row().cell();
      if (names.size() != cells.size()) {
        throw Errors.syntax("number of columns does not match number of values");
      }
      for (int i = 0; i < names.size(); i++) {
        int position = Names.position(table, names.get(i));
        if (!assigned.add(names.get(i))) {
          throw Errors.syntax("multiple assignments to same column \"" + names.get(i) + "\"");
        }
        Expr value = expressions.bind(cells.get(i)).orElse(DEFAULT);
        row.set(position, overOneRow(assigned(value, table, position)));
      }
    }
    return List.copyOf(row);
  }

  /** The columns' ids are their positions, so expressions need no lowering. */
  static Scope scopeOf(Relation.Table table, @Nullable NameContext alias) {
    List<OutputColumn> columns = OutputColumn.of(table, Exprs.positions(table.types()));
    return Scope.ROOT.nest(
        alias == null
            ? Namespace.of(table.qualifiedName().name(), columns, List.of())
                .inSchema(table.qualifiedName().schema())
            : Namespace.of(alias.getText(), columns, List.of()));
  }

  Expr condition(Scope scope, @Nullable ExpressionContext where) {
    return where == null
        ? Exprs.TRUE
        : overOneRow(queries.expressions(scope, Clause.plain("WHERE")).condition(where));
  }

  private static Expr overOneRow(Expr expr) {
    if (Subqueries.occurIn(expr)) {
      throw SqlException.unsupported("a subquery in UPDATE or DELETE");
    }
    return ConstantFolding.fold(expr);
  }
}
