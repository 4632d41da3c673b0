package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a FROM clause, or a part of one, makes visible.
 *
 * @param columns those that a bare name or {@code *} finds
 */
public record Namespace(List<Table> tables, List<OutputColumn> columns) {
  public static final Namespace EMPTY = new Namespace(List.of(), List.of());

  /**
   * A name that can qualify columns. The primary key is empty if there is none.
   *
   * @param scalar whether the name by itself means the one column, as a function's alias does
   * @param schema tells it from a namesake, unless it is an alias
   */
  public record Table(
      String name,
      List<OutputColumn> columns,
      List<Expr> primaryKey,
      boolean scalar,
      @Nullable String schema) {
    public Table(String name, List<OutputColumn> columns, List<Expr> primaryKey) {
      this(name, columns, primaryKey, false, null);
    }
  }

  /** Returns the names of one function that returns single values. */
  public Namespace asScalar() {
    return new Namespace(
        List.of(new Table(tables.getFirst().name(), columns, List.of(), true, null)), columns);
  }

  /** Returns the names of one item, which has a schema if it is a relation without an alias. */
  public Namespace inSchema(@Nullable String schema) {
    Table own = tables.getFirst();
    return new Namespace(
        List.of(new Table(own.name(), columns, own.primaryKey(), false, schema)), columns);
  }

  public static Namespace of(String name, List<OutputColumn> columns, List<Expr> primaryKey) {
    return new Namespace(List.of(new Table(name, columns, primaryKey)), columns);
  }

  public Namespace plus(Namespace other) {
    for (Table table : other.tables) {
      if (tables.stream()
          .anyMatch(own ->
              own.name().equals(table.name())
                  && (own.schema() == null
                      || table.schema() == null
                      || own.schema().equals(table.schema())))) {
        throw Errors.of(
            SqlState.DUPLICATE_ALIAS, "table name \"%s\" specified more than once", table.name());
      }
    }
    return new Namespace(
        Stream.concat(tables.stream(), other.tables.stream()).toList(),
        Stream.concat(columns.stream(), other.columns.stream()).toList());
  }

  public boolean contains(ColumnRef column) {
    return nameOf(column).isPresent();
  }

  /** Returns a column's name, with its table's if it has one. */
  public Optional<String> nameOf(ColumnRef column) {
    return tables.stream()
        .flatMap(table -> namesIn(table.columns(), column).map(name -> table.name() + "." + name))
        .findFirst()
        .or(() -> namesIn(columns, column).findFirst());
  }

  private static Stream<String> namesIn(List<OutputColumn> outputs, ColumnRef column) {
    return outputs.stream().filter(output -> output.value().equals(column)).map(OutputColumn::name);
  }

  Optional<Table> table(String name, Predicate<Table> fits) {
    List<Table> found =
        tables.stream().filter(table -> table.name().equals(name)).filter(fits).toList();
    if (found.size() > 1) {
      throw Errors.of(SqlState.AMBIGUOUS_ALIAS, "table reference \"%s\" is ambiguous", name);
    }
    return found.stream().findFirst();
  }

  /** Finds the one column with this name. */
  public static Optional<OutputColumn> find(List<OutputColumn> columns, String name) {
    List<OutputColumn> found =
        columns.stream().filter(column -> column.name().equals(name)).toList();
    if (found.size() > 1) {
      throw Errors.of(SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", name);
    }
    return found.stream().findFirst();
  }
}
