package io.tidemark.sql.bind.catalog;

import static io.tidemark.sql.bind.Terms.call;
import static io.tidemark.sql.bind.Terms.integer;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.CallContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.SelectContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.CatalogType;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;

/**
 * Binds the functions that return rows in a query of the catalog. Its arrays are short, so each
 * becomes a join with the numbers up to {@link #MAX_ELEMENTS}.
 */
public final class SetFunctions {
  private static final int MAX_ELEMENTS = 64;
  private static final Set<String> IN_SELECT_LIST =
      Set.of("unnest", "generate_subscripts", "_pg_expandarray");

  /** The name of both the table and the column that hold a select list's position in its arrays. */
  private static final String POSITION = "(position)";

  private SetFunctions() {}

  /** The rows of a FROM clause, repeated for each position in the select list's arrays. */
  public record Expanded(LogicalNode node, Namespace names) {}

  /** Binds a call in FROM, if it is of such a function. One column is named {@code alias}. */
  public static Optional<BoundQuery> inFrom(
      String name, List<Expr> arguments, String alias, Binding binding) {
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

  /** Prepares a FROM clause for the calls in its select list, which all advance together. */
  public static Expanded expand(
      Expanded from,
      SelectContext select,
      Function<ExpressionContext, Expr> bind,
      Binding binding) {
    List<CallContext> calls = new ArrayList<>();
    select.target().forEach(target -> findCalls(target, calls));
    if (calls.isEmpty() || select.groupBy != null || !binding.catalogTerms().isCatalogQuery()) {
      return from;
    }
    List<Expr> lengths =
        calls.stream()
            .<Expr>map(call ->
                binding.typing().call("cardinality", bind.apply(call.expressions().expression(0))))
            .toList();
    ColumnRef position = binding.ids().next(SqlType.INTEGER);
    Namespace.Table hidden =
        new Namespace.Table(POSITION, List.of(new OutputColumn(POSITION, position)), List.of());
    return new Expanded(
        upTo(
            Functions.call("greatest", lengths),
            LogicalNodes.cross(from.node(), positions(position)),
            position),
        from.names().plus(new Namespace(List.of(hidden), List.of())));
  }

  /** Binds a call in a select list that was expanded, if it is of such a function. */
  public static Optional<Expr> inSelectList(String name, List<Expr> arguments, Namespace names) {
    if (!IN_SELECT_LIST.contains(name)) {
      return Optional.empty();
    }
    return names.tables().stream()
        .filter(table -> table.name().equals(POSITION))
        .findFirst()
        .map(table -> at(table.columns().getFirst().value(), name, arguments.getFirst()));
  }

  /** Binds a subscript, which for an int2vector starts at 0. */
  public static Expr subscript(Expr array, Expr index, Typing typing) {
    return typing.call(
        "[]", array, startsAtZero(array) ? typing.call("+", index, integer(1)) : index);
  }

  /** Binds a field of what {@code _pg_expandarray} returns, which here is an array of the two. */
  public static Expr field(Expr pair, String name, Binding binding) {
    int index = List.of("x", "n").indexOf(name);
    if (index < 0 || pair.type().element() == null || !binding.catalogTerms().isCatalogQuery()) {
      throw SqlException.unsupported("selecting a field");
    }
    return call("[]", pair, integer(index + 1));
  }

  private static Expr at(Expr position, String function, Expr array) {
    Expr element = call("[]", array, position);
    return switch (function) {
      case "unnest" -> element;
      case "_pg_expandarray" -> call("array", element, position);
      default ->
          Terms.choose(
              call("<=", position, call("cardinality", array)),
              call("-", position, integer(startsAtZero(array) ? 1 : 0)),
              Exprs.nullOf(SqlType.INTEGER));
    };
  }

  private static boolean startsAtZero(Expr array) {
    return array.type().equals(CatalogType.INT2VECTOR.type());
  }

  private static void findCalls(ParseTree tree, List<CallContext> calls) {
    if (tree instanceof CallContext call
        && call.expressions() != null
        && IN_SELECT_LIST.contains(call.functionName().getStop().getText())) {
      calls.add(call);
    }
    for (int i = 0; i < tree.getChildCount() && !(tree instanceof QueryContext); i++) {
      findCalls(tree.getChild(i), calls);
    }
  }

  private static LogicalNode positions(ColumnRef position) {
    return new LogicalNode.Values(
        IntStream.rangeClosed(1, MAX_ELEMENTS).mapToObj(i -> List.of(integer(i))).toList(),
        List.of(position));
  }

  private static LogicalNode upTo(Expr last, LogicalNode rows, ColumnRef position) {
    Expr checked =
        Terms.atMost(last, MAX_ELEMENTS, "a function that returns over " + MAX_ELEMENTS + " rows");
    return new LogicalNode.Filter(rows, List.of(call("<=", position, checked)));
  }
}
