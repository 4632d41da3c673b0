package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.OnConflict;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.OnConflictContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds ON CONFLICT. The only conflict that a table can have is on its primary key. */
final class ConflictBinder {
  private final WriteBinder writes;
  private final Relation.Table table;
  private final List<Expr> proposed;
  private final int width;

  /** Takes the values of a proposed row, and adds to them what else the clause needs. */
  ConflictBinder(WriteBinder writes, Relation.Table table, List<Expr> proposed) {
    this.writes = writes;
    this.table = table;
    this.proposed = proposed;
    width = table.columns().size();
  }

  /** Returns null if no row can conflict. */
  @Nullable OnConflict bind(OnConflictContext clause, @Nullable NameContext alias) {
    checkTarget(clause);
    if (clause.assignment().isEmpty()) {
      return table.primaryKey().isEmpty()
          ? null
          : new OnConflict(table.types(), Exprs.FALSE, List.of());
    }
    List<ColumnRef> excluded =
        IntStream.range(0, width)
            .mapToObj(i -> new ColumnRef(width + i, table.types().get(i)))
            .toList();
    Scope scope =
        Scope.ROOT.nest(
            WriteBinder.scopeOf(table, alias)
                .names()
                .plus(Namespace.of("excluded", OutputColumn.of(table, excluded), List.of())));
    List<Expr> newRow = writes.newRow(table, scope, clause.assignment());
    for (int key : table.primaryKey()) {
      if (!(newRow.get(key) instanceof ColumnRef column) || column.index() % width != key) {
        throw SqlException.unsupported("ON CONFLICT DO UPDATE that changes the primary key");
      }
    }
    Expr condition = overRows(writes.condition(scope, clause.where));
    newRow = Expr.map(newRow, this::overRows);
    return new OnConflict(
        Exprs.concat(excluded, proposed.subList(width, proposed.size())).stream()
            .map(Expr::type)
            .toList(),
        condition,
        newRow);
  }

  private void checkTarget(OnConflictContext clause) {
    if (clause.nameList() != null) {
      Set<Integer> columns =
          Names.of(clause.nameList()).stream()
              .map(name -> Names.position(table, name))
              .collect(Collectors.toSet());
      if (!columns.equals(Set.copyOf(table.primaryKey()))) {
        throw Errors.of(
            SqlState.INVALID_COLUMN_REFERENCE,
            "there is no unique or exclusion constraint matching the ON CONFLICT specification");
      }
    } else if (clause.name() != null) {
      String name = clause.name().getText();
      // The usual name always works, also for a table that has taken another's place.
      if (table.primaryKey().isEmpty()
          || !(name.equals(table.keyName())
              || name.equals(Relation.keyNameOf(table.qualifiedName().name())))) {
        throw Errors.of(
            SqlState.UNDEFINED_OBJECT,
            "constraint \"%s\" for table \"%s\" does not exist",
            name,
            table.name());
      }
    } else if (!clause.assignment().isEmpty()) {
      throw Errors.syntax(
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
  }

  /** Makes parameters and calls such as {@code now()} columns of the proposed row. */
  private Expr overRows(Expr expr) {
    if (expr instanceof Expr.Parameter
        || (expr instanceof Expr.Call call
            && (call.arguments().isEmpty()
                || (!SessionFunctions.isImmutable(call.function()) && Exprs.isConstant(call))))) {
      proposed.add(expr);
      return new ColumnRef(width + proposed.size() - 1, expr.type());
    }
    return expr.mapChildren(this::overRows);
  }
}
