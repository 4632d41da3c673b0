package io.tidemark.sql.bind.scalar;

import com.google.common.base.Ascii;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.Signature;
import io.tidemark.plan.AggregateCall.Function;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The aggregate calls of one SELECT, in terms of count, sum, min and max. */
public final class Aggregates {
  static final String GROUPING = "grouping";

  private static final Set<String> NAMES =
      Set.of(
          "count",
          "sum",
          "min",
          "max",
          "avg",
          "bool_and",
          "bool_or",
          "every",
          "approx_count_distinct");

  private final Binding binding;
  private final Map<LogicalNode.Aggregation, ColumnRef> results = new LinkedHashMap<>();

  private final Windows beforeGrouping;
  private final List<Expr> grouped = new ArrayList<>();
  private final @Nullable BiFunction<LogicalNode.Aggregation, SqlType, Expr> elsewhere;

  public Aggregates(Binding binding) {
    this(binding, null);
  }

  /** {@code elsewhere} computes the counts, sums and extremes instead, as a window does. */
  Aggregates(
      Binding binding, @Nullable BiFunction<LogicalNode.Aggregation, SqlType, Expr> elsewhere) {
    this.binding = binding;
    this.elsewhere = elsewhere;
    beforeGrouping = new Windows(binding.ids(), List.of());
  }

  static boolean isKnown(String name) {
    return NAMES.contains(name)
        || Statistics.OF_ONE.contains(name)
        || Statistics.OF_PAIRS.contains(name);
  }

  /** Returns a call of GROUPING, which the SELECT's grouping replaces. */
  Expr grouping(List<Expr> keys) {
    if (keys.isEmpty() || keys.size() >= Integer.SIZE) {
      throw Errors.syntax("GROUPING takes from 1 to 31 arguments");
    }
    // Like an aggregate, it makes a SELECT group its rows.
    var _ = countRows(null);
    return new Expr.Call(GROUPING, Expr.map(keys, binding.typing()::settle), SqlType.INTEGER);
  }

  public static boolean isGrouping(Expr value) {
    return value instanceof Expr.Call call && call.function().equals(GROUPING);
  }

  /** Returns the windows over each group whose results some aggregates read. */
  public Windows beforeGrouping() {
    return beforeGrouping;
  }

  void requireGrouped(List<Expr> values) {
    grouped.addAll(values);
  }

  /** Returns the arguments that must be the same for all rows of a group. */
  public List<Expr> groupedArguments() {
    return List.copyOf(grouped);
  }

  /** Returns each distinct aggregate and the column that stands for it. */
  public Map<LogicalNode.Aggregation, ColumnRef> results() {
    Map<Expr, Expr> aligned =
        new Collecting(binding)
            .aligned(
                results.keySet().stream()
                    .filter(call -> call.function() == Function.COLLECT && !call.distinct())
                    .flatMap(call -> call.expressions().limit(1))
                    .toList());
    Map<LogicalNode.Aggregation, ColumnRef> all = new LinkedHashMap<>();
    results.forEach((call, column) ->
        all.put(
            call.distinct() ? call : call.map(each -> aligned.getOrDefault(each, each)), column));
    return all;
  }

  /** Finds the collection that a value reads, if its column passes a test. */
  Optional<LogicalNode.Aggregation> collected(Predicate<ColumnRef> test, Expr value) {
    return results.entrySet().stream()
        .filter(each -> each.getKey().function() == Function.COLLECT)
        .filter(
            each -> Exprs.columnUses(value).contains(each.getValue()) && test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .findAny();
  }

  Expr countRows(@Nullable Expr filter) {
    return add(new LogicalNode.Aggregation(Function.COUNT, null, false, filter), SqlType.BIGINT);
  }

  Expr call(String name, List<Expr> arguments, boolean distinct, @Nullable Expr filter) {
    if (!NAMES.contains(name)) {
      if (distinct) {
        throw SqlException.unsupported(name + " with DISTINCT");
      }
      return new Statistics(this, binding.typing(), name, arguments, filter).result();
    }
    if (arguments.size() != 1) {
      throw undefined(name, arguments);
    }
    Expr given = arguments.getFirst();
    Call call = new Call(distinct, filter);
    return switch (name) {
      case "approx_count_distinct" -> estimate(given, filter);
      case "avg" -> average(call, given);
      case "bool_and", "every" -> logical(call, Function.MIN, name, given);
      case "bool_or" -> logical(call, Function.MAX, name, given);
      default -> call.of(Function.valueOf(Ascii.toUpperCase(name)), given);
    };
  }

  private Expr estimate(Expr given, @Nullable Expr filter) {
    LogicalNode.Aggregation sketch =
        new LogicalNode.Aggregation(
            Function.APPROX_COUNT, binding.typing().settle(given), true, filter);
    return Exprs.coalesce(add(sketch, SqlType.BIGINT), Exprs.bigint(0));
  }

  private Expr average(Call call, Expr given) {
    Typing typing = binding.typing();
    SqlType type = Functions.aggregate("avg", given.type()).result();
    Expr value = type.equals(SqlType.DOUBLE) ? typing.cast(given, type) : given;
    // No rows give a NULL sum, so the count of 0 is never divided by.
    return typing.call(
        "/", typing.cast(call.of(Function.SUM, value), type), call.of(Function.COUNT, value));
  }

  private Expr logical(Call call, Function function, String name, Expr given) {
    if (!Typing.isOpen(given) && !given.type().equals(SqlType.BOOLEAN)) {
      throw undefined(name, List.of(given));
    }
    Typing typing = binding.typing();
    Expr bit = typing.cast(typing.cast(given, SqlType.BOOLEAN), SqlType.INTEGER);
    return typing.cast(call.of(function, bit), SqlType.BOOLEAN);
  }

  /** Returns the condition that a row passes a FILTER and has a value. */
  static Expr present(Expr value, @Nullable Expr filter) {
    return filter == null
        ? Exprs.isNotNull(value)
        : inTurn(List.of(filter, Exprs.isNotNull(value)));
  }

  /** Joins conditions so that none that can fail is computed unless the first one is true. */
  static Expr inTurn(List<Expr> terms) {
    List<Expr> rest = terms.subList(1, terms.size());
    return Exprs.and(
        rest.stream().anyMatch(Failures::arePossible)
            ? Exprs.concat(List.of(Exprs.test("is true", terms.getFirst())), rest)
            : terms);
  }

  static SqlException undefined(String name, List<Expr> arguments) {
    return Errors.of(
        SqlState.UNDEFINED_FUNCTION,
        "function %s(%s) does not exist",
        name,
        arguments.stream().map(a -> TypeNames.of(a.type())).collect(Collectors.joining(", ")));
  }

  Expr add(LogicalNode.Aggregation aggregation, SqlType type) {
    return elsewhere != null
        ? elsewhere.apply(aggregation, type)
        : results.computeIfAbsent(aggregation, _ -> binding.ids().next(type));
  }

  /** The DISTINCT and FILTER of one written call, which apply to each of its parts. */
  private final class Call {
    private final boolean distinct;
    private final @Nullable Expr filter;

    Call(boolean distinct, @Nullable Expr filter) {
      this.distinct = distinct;
      this.filter = filter;
    }

    Expr of(Function function, Expr given) {
      Signature signature = Functions.aggregate(Ascii.toLowerCase(function.name()), given.type());
      Expr argument = binding.typing().implicit(given, signature.parameters().getFirst());
      boolean matters = function == Function.COUNT || function == Function.SUM;
      return add(
          new LogicalNode.Aggregation(function, argument, distinct && matters, filter),
          signature.result());
    }
  }
}
