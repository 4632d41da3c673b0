package io.tidemark.sql.bind.catalog;

import static io.tidemark.sql.bind.Terms.call;
import static io.tidemark.sql.bind.Terms.integer;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Identifiers;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Binds the functions that return rows in a query of the catalog. */
public final class SetFunctions {
  private SetFunctions() {}

  /** Binds a call in FROM, if it is of such a function. One column is named {@code alias}. */
  public static Optional<BoundQuery> inFrom(
      String name, List<Expr> arguments, String alias, Binding binding) {
    if (name.equals("pg_get_keywords") && arguments.isEmpty() && !binding.definesView()) {
      return Optional.of(keywords(binding));
    }
    if (!binding.catalogTerms().isCatalogQuery()) {
      return Optional.empty();
    }
    ColumnRef position = binding.ids().next(SqlType.INTEGER);
    BoundQuery rows =
        switch (name + "/" + arguments.size()) {
          // The catalog shows no options.
          case "pg_options_to_table/1" ->
              new BoundQuery(
                  new LogicalNode.Values(List.of(), List.of(position)),
                  Stream.of("option_name", "option_value")
                      .map(column -> new OutputColumn(column, Exprs.nullOf(SqlType.TEXT)))
                      .toList());
          default -> null;
        };
    return Optional.ofNullable(rows).map(query -> query.materialized(binding));
  }

  private static BoundQuery keywords(Binding binding) {
    List<ColumnRef> columns = binding.ids().next(List.of(SqlType.TEXT, SqlType.TEXT));
    List<List<Expr>> rows =
        new TreeMap<>(Identifiers.KEYWORDS)
            .entrySet().stream()
                .map(each -> List.of(Terms.text(each.getKey()), Terms.text(each.getValue())))
                .toList();
    return new BoundQuery(
        new LogicalNode.Values(rows, columns),
        List.of(
            new OutputColumn("word", columns.getFirst()),
            new OutputColumn("catcode", columns.getLast())));
  }

  /** Binds a field of what {@code _pg_expandarray} returns, which here is an array of the two. */
  public static Expr field(Expr pair, String name, Binding binding) {
    int index = List.of("x", "n").indexOf(name);
    if (index < 0 || pair.type().element() == null || !binding.catalogTerms().isCatalogQuery()) {
      throw SqlException.unsupported("selecting a field");
    }
    return call("[]", pair, integer(index + 1));
  }
}
