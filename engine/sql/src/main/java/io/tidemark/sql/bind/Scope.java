package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.sql.grammar.SqlParser.CommonTableContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that an expression can see: its own query's, then those of enclosing queries. */
public record Scope(
    Namespace names, Map<String, CommonTableContext> commonTables, @Nullable Scope outer) {
  public static final Scope ROOT = new Scope(Namespace.EMPTY, Map.of(), null);

  public Scope nest(Namespace inner) {
    return new Scope(inner, Map.of(), this);
  }

  /** Adds one table of a WITH clause. Its own query sees the scope that it was added to. */
  public Scope with(CommonTableContext table) {
    return new Scope(Namespace.EMPTY, Map.of(table.name().getText(), table), this);
  }

  /** Returns the nearest scope that defines a common table of this name. */
  public Optional<Scope> defining(String commonTable) {
    return outwards().filter(scope -> scope.commonTables.containsKey(commonTable)).findFirst();
  }

  /** Finds a column by its bare name. */
  Expr column(String name) {
    return outwards()
        .flatMap(scope -> Namespace.find(scope.names.columns(), name).stream())
        .findFirst()
        .or(() -> findTable(name).filter(Namespace.Table::scalar).map(t -> t.columns().getFirst()))
        .orElseThrow(() ->
            findTable(name).isPresent()
                ? SqlException.unsupported("a whole-row reference")
                : Errors.of(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", name))
        .value();
  }

  /** Finds the nearest table of a name that passes a test. */
  Optional<Namespace.Table> table(String name, Predicate<Namespace.Table> fits) {
    return outwards().flatMap(scope -> scope.names.table(name, fits).stream()).findFirst();
  }

  private Optional<Namespace.Table> findTable(String name) {
    return table(name, _ -> true);
  }

  private Stream<Scope> outwards() {
    return Stream.iterate(this, Objects::nonNull, Scope::outer);
  }
}
