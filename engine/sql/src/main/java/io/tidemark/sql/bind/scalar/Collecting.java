package io.tidemark.sql.bind.scalar;

import static java.util.Objects.requireNonNull;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds {@code array_agg}, {@code string_agg}, the aggregates of JSON and {@code ARRAY(subquery)}.
 */
final class Collecting {
  static final Set<String> AGGREGATES =
      Set.of(
          "array_agg",
          "string_agg",
          "json_agg",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg");

  private static final SqlType TEXTS = SqlType.arrayOf(SqlType.TEXT);

  private final Binding binding;
  private final Typing typing;

  Collecting(Binding binding) {
    this.binding = binding;
    typing = binding.typing();
  }

  Expr aggregate(
      String name,
      List<Expr> arguments,
      List<SortItem> order,
      boolean distinct,
      @Nullable Expr filter,
      Aggregates into) {
    if (distinct && !SortItem.values(order).stream().allMatch(arguments::contains)) {
      throw Errors.of(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (name.startsWith("json")) {
      return json(name, arguments, order, distinct, filter, into);
    }
    boolean joins = name.equals("string_agg");
    if (arguments.size() != (joins ? 2 : 1)) {
      throw Aggregates.undefined(name, arguments);
    }
    Expr value =
        joins
            ? typing.implicit(arguments.getFirst(), SqlType.TEXT)
            : typing.settle(arguments.getFirst());
    Expr item = item(value, distinct ? telling(List.of(value), order) : order);
    if (!joins) {
      Expr texts =
          into.add(
              new LogicalNode.Aggregation(AggregateCall.Function.COLLECT, item, distinct, filter),
              TEXTS);
      return typing.cast(texts, binding.catalogTerms().arrayOf(value));
    }
    if (!Exprs.columnUses(arguments.getLast()).isEmpty()) {
      throw SqlException.unsupported("string_agg with a delimiter that varies");
    }
    Expr present = Aggregates.present(value, filter);
    return typing.call(
        "array_to_string",
        into.add(
            new LogicalNode.Aggregation(AggregateCall.Function.COLLECT, item, distinct, present),
            TEXTS),
        Exprs.coalesce(typing.implicit(arguments.getLast(), SqlType.TEXT), text("")));
  }

  /** Collects an array, or an array of objects with one field each, and writes it as JSON. */
  private Expr json(
      String name,
      List<Expr> arguments,
      List<SortItem> order,
      boolean distinct,
      @Nullable Expr filter,
      Aggregates into) {
    boolean object = name.endsWith("_object_agg");
    if (arguments.size() != (object ? 2 : 1)) {
      throw Aggregates.undefined(name, arguments);
    }
    Expr part =
        typing.call(
            object ? "json_build_object" : "to_json",
            Expr.map(arguments, binding.catalogTerms()::named));
    List<SortItem> sorted = distinct ? telling(arguments, order) : order;
    Expr texts =
        into.add(
            new LogicalNode.Aggregation(
                AggregateCall.Function.COLLECT, item(part, sorted), distinct, filter),
            TEXTS);
    return typing.call("(" + name + ")", typing.cast(texts, SqlType.arrayOf(SqlType.JSON)));
  }

  /**
   * Returns {@code (array_agg(x ORDER BY y))[1]} as a minimum, which in a view needs no array, or
   * nothing for any other subscript.
   */
  Optional<Expr> firstOf(Expr array, Expr index, @Nullable Aggregates into) {
    if (into == null
        || array.type().element() == null
        || !binding.definesView()
        || !index.equals(Terms.integer(1))) {
      return Optional.empty();
    }
    return into.collected(column -> typing.cast(column, array.type()).equals(array), array)
        .filter(call -> call.argument() != null && call.argument().children().size() > 1)
        .map(call -> {
          Expr least =
              into.add(
                  new LogicalNode.Aggregation(
                      AggregateCall.Function.MIN, call.argument(), false, call.filter()),
                  SqlType.TEXT);
          Expr space =
              typing.call("nullif", typing.call("position", text(" "), least), Terms.integer(0));
          return typing.cast(
              typing.call("substring", least, typing.call("+", space, Terms.integer(1))),
              requireNonNull(array.type().element()));
        });
  }

  /** Completes an order, since DISTINCT keeps only one of the rows that it cannot tell apart. */
  private List<SortItem> telling(List<Expr> arguments, List<SortItem> order) {
    Stream<SortItem> rest =
        arguments.stream()
            .map(typing::settle)
            .filter(value -> !SortItem.values(order).contains(value))
            .map(value -> new SortItem(value, false, false));
    return Stream.concat(order.stream(), rest).toList();
  }

  Expr array(BoundQuery query) {
    LogicalNode sorted =
        query.node() instanceof LogicalNode.Extend extend ? extend.input() : query.node();
    List<SortItem> order =
        sorted instanceof LogicalNode.Sort sort
            ? sort.order().stream()
                .map(key -> new SortItem(key.column(), key.descending(), key.nullsFirst()))
                .toList()
            : List.of();
    Expr value = query.values().getFirst();
    ColumnRef texts = binding.ids().next(TEXTS);
    LogicalNode row =
        new LogicalNode.Aggregate(
            query.node(),
            List.of(),
            Map.of(
                texts,
                LogicalNode.Aggregation.of(AggregateCall.Function.COLLECT, item(value, order))));
    LogicalNode inOrder = binding.inputOrder(List.of(value)).keptBy(row);
    return typing.cast(
        Exprs.coalesce(binding.subqueries().scalar(inOrder, texts), new Expr.Literal("{}", TEXTS)),
        SqlType.arrayOf(value.type()));
  }

  /** Returns the argument of {@link AggregateCall.Function#COLLECT}. */
  Expr item(Expr value, List<SortItem> order) {
    if (value.type().element() != null) {
      throw SqlException.unsupported("a multidimensional array");
    }
    List<Expr> parts = new ArrayList<>();
    for (SortItem key : order) {
      parts.add(
          typing.call(
              "(sort key)",
              key.value(),
              Exprs.bool(key.descending()),
              Exprs.bool(key.nullsFirst())));
    }
    parts.add(typing.call("||", text(" "), typing.cast(value, SqlType.TEXT)));
    return typing.call("concat", parts);
  }

  /**
   * Returns what takes the place of each item of a view's SELECT, so that all collections break
   * their ties alike, as they would if rows had an order of arrival.
   */
  Map<Expr, Expr> aligned(List<Expr> items) {
    List<Expr> elements = items.stream().map(item -> item.children().getLast()).distinct().toList();
    if (!binding.definesView() || elements.size() < 2) {
      return Map.of();
    }
    // Another aggregate's FILTER may leave out the rows for which its element fails.
    List<Expr> keys =
        Expr.map(
            elements,
            each ->
                typing.call(
                    "(sort key)",
                    new Expr.Call(Functions.VALUE_OR_NULL, List.of(each), each.type()),
                    Exprs.FALSE,
                    Exprs.FALSE));
    Expr tieBreak = typing.call("md5", typing.call("concat", keys));
    return Exprs.zip(
        items,
        Expr.map(
            items,
            item -> {
              List<Expr> parts = new ArrayList<>(item.children());
              parts.add(typing.call("concat", tieBreak, parts.removeLast()));
              return typing.call("concat", parts);
            }));
  }

  private static Expr text(String value) {
    return new Expr.Literal(value, SqlType.TEXT);
  }
}
