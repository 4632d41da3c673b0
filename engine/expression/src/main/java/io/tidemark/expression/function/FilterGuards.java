package io.tidemark.expression.function;

import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps an aggregate's argument from failing a row that its FILTER leaves out. No column moves, and
 * every value that could be computed before stays the same, so a view's state still fits.
 */
public final class FilterGuards {
  /** A filter is written out for each projection that it passes, and could double at each. */
  private static final int MAX_FILTER_NODES = 1000;

  private final Predicate<Expr> canFail;

  /** For each column, the filters of its readers. A column that all rows need has none. */
  private static final class Needs {
    private final Map<Integer, Set<Expr>> filters = new HashMap<>();
    private final Set<Integer> always = new HashSet<>();

    void add(int column, List<Expr> when) {
      if (when.isEmpty()) {
        always.add(column);
      }
      filters.computeIfAbsent(column, _ -> new LinkedHashSet<>()).addAll(when);
    }

    void addReadBy(Expr expr, List<Expr> when) {
      if (expr instanceof Expr.ColumnRef column) {
        add(column.index(), when);
      }
      expr.children().forEach(child -> addReadBy(child, when));
    }

    List<Expr> of(int column) {
      return always.contains(column)
          ? List.of()
          : List.copyOf(filters.getOrDefault(column, Set.of()));
    }
  }

  private FilterGuards(Predicate<Expr> canFail) {
    this.canFail = canFail;
  }

  /** Guards those arguments of a plan's aggregates that can fail. */
  public static Rel apply(Rel plan, Predicate<Expr> canFail) {
    return new FilterGuards(canFail).visit(plan);
  }

  private Rel visit(Rel plan) {
    Rel rel = Rels.withInputs(plan, plan.inputs().stream().map(this::visit).toList());
    if (!(rel instanceof Rel.Aggregate(Rel input, List<Integer> keys, List<AggregateCall> calls))
        || calls.stream().allMatch(call -> call.filter() == AggregateCall.NONE)) {
      return rel;
    }
    Needs needs = new Needs();
    keys.forEach(key -> needs.add(key, List.of()));
    for (AggregateCall call : calls) {
      needs.add(call.filter(), List.of());
      needs.add(
          call.argument(),
          call.filter() == AggregateCall.NONE
              ? List.of()
              : List.of(new Expr.ColumnRef(call.filter(), SqlType.BOOLEAN)));
    }
    return new Rel.Aggregate(guard(input, needs), keys, calls);
  }

  private Rel guard(Rel rel, Needs needs) {
    return switch (rel) {
      case Rel.Project project -> guard(project, needs);
      case Rel.Filter(Rel input, Expr condition) -> {
        needs.addReadBy(condition, List.of());
        yield new Rel.Filter(guard(input, needs), condition);
      }
      case Rel.Union(List<Rel> inputs) ->
          new Rel.Union(inputs.stream().map(input -> guard(input, needs)).toList());
      default -> rel;
    };
  }

  private Rel guard(Rel.Project project, Needs needs) {
    List<Expr> outputs = new ArrayList<>();
    Needs below = new Needs();
    for (Expr value : project.expressions()) {
      List<Expr> filters =
          Expr.map(needs.of(outputs.size()), filter -> filter.substitute(project.expressions()));
      below.addReadBy(
          value, filters.stream().allMatch(FilterGuards::isShort) ? filters : List.of());
      outputs.add(filters.isEmpty() || !canFail.test(value) ? value : guarded(value, filters));
    }
    return new Rel.Project(guard(project.input(), below), List.copyOf(outputs));
  }

  private static Expr guarded(Expr value, List<Expr> filters) {
    Expr any = filters.size() == 1 ? filters.getFirst() : Functions.call("or", filters);
    return lenientIf(Functions.call("is not true", List.of(any)), value);
  }

  /** Returns a value that is NULL in place of an error wherever a condition holds. */
  public static Expr lenientIf(Expr condition, Expr value) {
    Expr caught = new Expr.Call(Functions.VALUE_OR_NULL, List.of(value), value.type());
    return new Expr.Case(List.of(condition), List.of(caught), value, value.type());
  }

  private static boolean isShort(Expr filter) {
    return nodesOf(filter).count() <= MAX_FILTER_NODES;
  }

  private static Stream<Expr> nodesOf(Expr expr) {
    return Stream.concat(Stream.of(expr), expr.children().stream().flatMap(FilterGuards::nodesOf));
  }
}
