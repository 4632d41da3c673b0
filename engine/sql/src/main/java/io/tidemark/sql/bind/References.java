package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Optional;

/** Finds the columns and the items of FROM that an expression names. */
public record References(Binding binding, Scope scope) {
  public Expr column(QualifiedNameContext written) {
    List<String> parts = Names.parts(written);
    String name = parts.getLast();
    if (parts.size() == 1) {
      return scope.column(name);
    }
    Namespace.Table table = table(written, parts.subList(0, parts.size() - 1));
    return Namespace.find(table.columns(), name)
        .orElseThrow(() ->
            Errors.of(SqlState.UNDEFINED_COLUMN, "column %s.%s does not exist", table.name(), name))
        .value();
  }

  /** Returns the columns of the item that stands before a star. */
  public List<OutputColumn> columns(QualifiedNameContext written) {
    return table(written, Names.parts(written)).columns();
  }

  private Namespace.Table table(QualifiedNameContext written, List<String> parts) {
    String name = parts.getLast();
    Optional<Namespace.Table> found =
        parts.size() == 1
            ? scope.table(name, _ -> true)
            : inSchema(parts.get(parts.size() - 2), name);
    Namespace.Table table =
        found
            .filter(
                _ -> parts.size() < 3 || (parts.size() == 3 && parts.getFirst().equals("tidemark")))
            .orElseThrow(() ->
                Errors.of(
                    SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"%s\"", name));
    binding.typing().watchedCalls().ifPresent(notes -> notes.noteItem(written, table));
    return table;
  }

  /**
   * A name with a schema means no alias. Releases up to 0.6.0 let it, so a stored text may have one
   * that means nothing else.
   */
  private Optional<Namespace.Table> inSchema(String schema, String name) {
    Optional<Namespace.Table> exact = scope.table(name, table -> schema.equals(table.schema()));
    if (!binding.inputs().isStored()) {
      return exact;
    }
    Optional<Namespace.Table> former =
        scope.table(name, table -> table.schema() == null || schema.equals(table.schema()));
    if (exact.isPresent() && !exact.equals(former)) {
      binding.inputs().noteMisreadName();
    }
    return exact.or(() -> former);
  }
}
