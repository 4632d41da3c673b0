package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.graph.Finality;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.dataflow.time.TimeSum;
import io.tidemark.plan.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Works out what the outputs of a pipeline tell of the events that change its rows. */
final class TimeBounds {
  private TimeBounds() {}

  /** Returns a cause of changes of a pipeline's input as one of its output. */
  static Finality.Cause after(Pipeline pipeline, Finality.Cause cause) {
    Finality.Cause reached = cause;
    for (Pipeline.Step step : pipeline.steps()) {
      List<TimeSum.Order> orders =
          step.conditions().stream()
              .flatMap(all -> all.operands("and"))
              .flatMap(TimeBounds::ordersIn)
              .toList();
      List<Finality.TimeBound> bounds = new ArrayList<>();
      for (int column = 0; column < step.outputs().size(); column++) {
        for (Finality.TimeBound bound : of(step.outputs().get(column), reached, orders)) {
          bounds.add(bound.at(column));
        }
      }
      reached = new Finality.Cause(cause.source(), List.copyOf(bounds));
    }
    return reached;
  }

  private static Stream<TimeSum.Order> ordersIn(Expr term) {
    if (!(term instanceof Expr.Call(String function, List<Expr> sides, _))) {
      return Stream.empty();
    }
    if (function.equals("=") && sides.getFirst().type().kind() == sides.getLast().type().kind()) {
      return Stream.of(sides, sides.reversed())
          .map(two -> new TimeSum.Order(two.getFirst(), two.getLast(), 0));
    }
    int strictness = function.endsWith("=") ? 0 : 1;
    return TimeSum.atLeastZero(term)
        .flatMap(sum -> new TimeSum(sum.factors(), sum.micros() - strictness).asOrder())
        .stream();
  }

  /** Returns the bounds that a value gives. Their columns mean nothing. */
  private static List<Finality.TimeBound> of(
      Expr value, Finality.Cause input, List<TimeSum.Order> orders) {
    List<Finality.TimeBound> bounds = new ArrayList<>();
    for (TimeSum.Order order : orders) {
      if (order.later().equals(value)) {
        of(order.earlier(), input, List.of())
            .forEach(bound -> bounds.add(bound.plus(order.slackMicros())));
      }
    }
    TimeSum sum = TimeSum.of(value).orElse(null);
    if (value instanceof Expr.ColumnRef column) {
      input.bounds().stream()
          .filter(bound -> bound.column() == column.index())
          .forEach(bounds::add);
    } else if (sum != null && !sum.factors().containsKey(value)) {
      sum.onlyTime()
          .ifPresent(time ->
              of(time, input, orders).forEach(bound -> bounds.add(bound.plus(-sum.micros()))));
    } else {
      TimeCondition.risesWith(value)
          .ifPresent(time -> {
            Expr function =
                value.mapChildren(
                    child -> child.equals(time) ? new Expr.ColumnRef(0, time.type()) : child);
            of(time, input, orders).forEach(bound -> bounds.add(bound.through(function)));
          });
    }
    return bounds;
  }
}
