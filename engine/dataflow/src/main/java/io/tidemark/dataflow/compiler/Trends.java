package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.rewrite.EagerAggregation;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the streams whose rows never go, but are only revised, and which way each column then
 * moves. A maximum of a column that only rises needs none of the values that it has beaten.
 * Whatever this does not know counts as rows that may go.
 *
 * @param nodes those of the view so far
 */
record Trends(List<OperatorNode> nodes) {
  /** How a value differs in a row's next revision. One that rises or falls may start as NULL. */
  private enum Trend {
    FIXED,
    RISES,
    FALLS,
    UNKNOWN;

    boolean isOrStays(Trend wanted) {
      return this == wanted || this == FIXED;
    }

    Trend or(Trend other) {
      return isOrStays(other) ? other : other == FIXED ? this : UNKNOWN;
    }
  }

  /** Returns the places of an aggregate's minima and maxima that no retraction can worsen. */
  List<Integer> lastingExtremes(AggregateSpec spec, List<Edge> input) {
    List<Trend> states = spec.retractable() ? ofStates(spec, input).orElse(List.of()) : List.of();
    return IntStream.range(0, states.size())
        .filter(state -> spec.states().get(state).function() != AggregateCall.Function.COUNT)
        .filter(state -> states.get(state) != Trend.UNKNOWN)
        .boxed()
        .toList();
  }

  /** Returns nothing unless each row stays in its group. */
  private Optional<List<Trend>> ofStates(AggregateSpec spec, List<Edge> input) {
    return of(input)
        .filter(columns -> spec.keys().stream().allMatch(key -> columns.get(key) == Trend.FIXED))
        .map(columns -> spec.states().stream().map(call -> of(call, columns)).toList());
  }

  private static Trend of(AggregateCall call, List<Trend> columns) {
    if (call.filter() != AggregateCall.NONE && !columns.get(call.filter()).isOrStays(Trend.RISES)) {
      return Trend.UNKNOWN;
    }
    Trend argument =
        call.argument() == AggregateCall.NONE ? Trend.FIXED : columns.get(call.argument());
    return switch (call.function()) {
      case COUNT -> argument == Trend.FIXED ? Trend.RISES : Trend.UNKNOWN;
      case MAX -> argument.or(Trend.RISES);
      case MIN -> argument.or(Trend.FALLS);
      default -> Trend.UNKNOWN;
    };
  }

  private Optional<List<Trend>> of(List<Edge> union) {
    List<Trend> all = new ArrayList<>(fixed(union.getFirst().pipeline().types()));
    for (Edge edge : union) {
      List<Trend> columns = of(edge).orElse(null);
      if (columns == null) {
        return Optional.empty();
      }
      for (int column = 0; column < all.size(); column++) {
        all.set(column, all.get(column).or(columns.get(column)));
      }
    }
    return Optional.of(all);
  }

  private Optional<List<Trend>> of(Edge edge) {
    if (!edge.atOrigin().retractable()) {
      return Optional.of(fixed(edge.pipeline().types()));
    }
    // Another view may be replaced by one that keeps its state and shows it differently.
    Optional<List<Trend>> columns =
        edge.origin() instanceof Edge.Upstream(int node) ? of(nodes.get(node)) : Optional.empty();
    for (Pipeline.Step step : edge.pipeline().steps()) {
      columns = columns.flatMap(before -> after(step, before));
    }
    return columns;
  }

  /** A sum may overflow, and a view that skips such rows would then lose one. */
  private Optional<List<Trend>> of(OperatorNode node) {
    if (node instanceof OperatorNode.Grouping grouping
        && grouping.spec().states().stream().allMatch(Trends::isCountOrExtreme)) {
      AggregateSpec spec = grouping.spec();
      return ofStates(spec, grouping.edges())
          .map(states ->
              IntStream.range(0, spec.outputs().size())
                  .mapToObj(column ->
                      column >= spec.keys().size()
                          ? states.get(spec.outputs().get(column))
                          : spec.outputs().get(column) < 0 ? Trend.FIXED : Trend.UNKNOWN)
                  .toList());
    }
    if (node instanceof OperatorNode.Windowing windowing
        && !windowing.input().traits().retractable()
        && windowing.window().calls().stream()
            .noneMatch(call -> call.function() == WindowCall.Function.SUM)) {
      List<Trend> columns = new ArrayList<>(fixed(windowing.input().types()));
      windowing.window().calls().forEach(call -> columns.add(of(call, windowing.limitsRise())));
      return Optional.of(columns);
    }
    return Optional.empty();
  }

  private static boolean isCountOrExtreme(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, MIN, MAX -> true;
      default -> false;
    };
  }

  /** A frame's extreme may turn into an equal value that shows differently, as 1.0 into 1.00. */
  private static Trend of(WindowCall call, boolean limitsRise) {
    if (!onlyGrows(call.frame(), limitsRise) || !KeyCodec.isLossless(call.type())) {
      return Trend.UNKNOWN;
    }
    return switch (call.function()) {
      case COUNT, MAX -> Trend.RISES;
      case MIN -> Trend.FALLS;
      default -> Trend.UNKNOWN;
    };
  }

  /**
   * A new row can push others out of a number of rows. It can also push them out of a range whose
   * limits may fall, as those of months do, since no frame starts before an earlier row's.
   */
  private static boolean onlyGrows(WindowCall.Frame frame, boolean limitsRise) {
    return (frame.unit() == WindowCall.Unit.RANGE && limitsRise)
        || (frame.start().values().isEmpty() && frame.end().values().isEmpty());
  }

  /** A row that has passed must go on passing, and no revision of it may fail. */
  private static Optional<List<Trend>> after(Pipeline.Step step, List<Trend> columns) {
    boolean keepsRows =
        step.conditions().stream().allMatch(each -> staysTrue(each, columns))
            && step.outputs().stream()
                .allMatch(
                    each -> of(each, columns) != Trend.UNKNOWN || EagerAggregation.isTotal(each));
    return keepsRows
        ? Optional.of(step.outputs().stream().map(each -> of(each, columns)).toList())
        : Optional.empty();
  }

  /** A conjunction may turn from false to NULL, so it does not rise as a value. */
  private static boolean staysTrue(Expr condition, List<Trend> columns) {
    return of(condition, columns).isOrStays(Trend.RISES)
        || (condition instanceof Expr.Call call
            && List.of("and", "or").contains(call.function())
            && EagerAggregation.isTotal(call)
            && call.arguments().stream().allMatch(each -> staysTrue(each, columns)));
  }

  /** An expression that rises or falls cannot fail. */
  private static Trend of(Expr expr, List<Trend> columns) {
    if (expr instanceof Expr.ColumnRef column) {
      return columns.get(column.index());
    }
    List<Trend> operands = expr.children().stream().map(each -> of(each, columns)).toList();
    if (operands.stream().allMatch(Trend.FIXED::equals)) {
      return Trend.FIXED;
    }
    if (!(expr instanceof Expr.Call call) || !EagerAggregation.isTotal(call)) {
      return Trend.UNKNOWN;
    }
    boolean rises =
        switch (call.function()) {
          case ">", ">=" -> drifts(operands.getFirst(), operands.getLast());
          case "<", "<=" -> drifts(operands.getLast(), operands.getFirst());
          default -> false;
        };
    return rises ? Trend.RISES : Trend.UNKNOWN;
  }

  private static boolean drifts(Trend greater, Trend less) {
    return greater.isOrStays(Trend.RISES) && less.isOrStays(Trend.FALLS);
  }

  private static List<Trend> fixed(List<SqlType> types) {
    return Collections.nCopies(types.size(), Trend.FIXED);
  }
}
