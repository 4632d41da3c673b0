package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.sql.grammar.SqlParser.CommonTableContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  public Expr column(List<String> parts) {
    String name = parts.getLast();
    if (parts.size() > 1) {
      Namespace.Table table = table(parts.subList(0, parts.size() - 1));
      return Namespace.find(table.columns(), name)
          .orElseThrow(() ->
              Errors.of(
                  SqlState.UNDEFINED_COLUMN, "column %s.%s does not exist", table.name(), name))
          .value();
    }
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

  /** Finds a table by its name or alias, which may follow its schema. */
  public Namespace.Table table(List<String> parts) {
    List<String> outer = parts.subList(0, parts.size() - 1);
    return outwards()
        .flatMap(scope ->
            scope.names.table(parts.getLast(), outer.isEmpty() ? null : outer.getLast()).stream())
        .findFirst()
        .filter(_ -> outer.size() < 2 || outer.equals(List.of("tidemark", outer.getLast())))
        .orElseThrow(() ->
            Errors.of(
                SqlState.UNDEFINED_TABLE,
                "missing FROM-clause entry for table \"%s\"",
                parts.getLast()));
  }

  private Optional<Namespace.Table> findTable(String name) {
    return outwards().flatMap(scope -> scope.names.table(name, null).stream()).findFirst();
  }

  private Stream<Scope> outwards() {
    return Stream.iterate(this, Objects::nonNull, Scope::outer);
  }
}
