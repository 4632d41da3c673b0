package io.tidemark.dataflow.schedule;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.source.WantedColumns.Field;
import io.tidemark.types.SqlType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inner fields that a view names in a source's rows, also past subscripts and unnesting.
 * A format whose schemas have no versions can miss only what is named.
 */
final class NamedFields {
  private static final List<String> ANY_ELEMENT = List.of("0");

  private final StageSchedule schedule;
  private final Set<Field> named = new HashSet<>();

  private NamedFields(StageSchedule schedule) {
    this.schedule = schedule;
  }

  /** Takes a route that starts at the source's events, or at its stored rows. */
  static Set<Field> along(Route route, StageSchedule schedule) {
    Map<Integer, Field> columns = new HashMap<>();
    for (int i = 0; i < route.edge().pipeline().inputTypes().size(); i++) {
      columns.put(i, new Field(i, List.of()));
    }
    NamedFields search = new NamedFields(schedule);
    search.follow(route, columns);
    return search.named;
  }

  private void follow(Route route, Map<Integer, Field> inputs) {
    Map<Integer, Field> columns = inputs;
    for (Pipeline.Step step : route.edge().pipeline().steps()) {
      columns = after(step, columns);
    }
    if (route.task().node() instanceof OperatorNode.Unnesting) {
      for (Route next : schedule.routesFrom(route.task())) {
        follow(next, columns);
      }
    }
  }

  private Map<Integer, Field> after(Pipeline.Step step, Map<Integer, Field> inputs) {
    Stream.concat(step.conditions().stream(), step.outputs().stream())
        .forEach(expr -> collect(expr, inputs));
    Map<Integer, Field> outputs = new HashMap<>();
    for (int i = 0; i < step.outputs().size(); i++) {
      Field field = fieldOf(step.outputs().get(i), inputs);
      if (field != null) {
        outputs.put(i, field);
      }
    }
    return outputs;
  }

  private void collect(Expr expr, Map<Integer, Field> inputs) {
    Field field = fieldOf(expr, inputs);
    if (field == null) {
      expr.children().forEach(child -> collect(child, inputs));
    } else if (!field.names().isEmpty()) {
      named.add(field);
    }
  }

  /** An array that is yet to be unnested stands for its elements. */
  private static @Nullable Field fieldOf(Expr expr, Map<Integer, Field> inputs) {
    if (expr instanceof Expr.ColumnRef(int column, _)) {
      return inputs.get(column);
    } else if (expr instanceof Expr.Call call) {
      List<String> steps = stepsOf(call);
      Field start = steps.isEmpty() ? null : fieldOf(call.arguments().getFirst(), inputs);
      if (start != null && call.arguments().getFirst().type().element() == null) {
        return new Field(
            start.column(), Stream.concat(start.names().stream(), steps.stream()).toList());
      }
    }
    return null;
  }

  private static List<String> stepsOf(Expr.Call call) {
    return switch (call.function()) {
      case "(json elements)" -> ANY_ELEMENT;
      case "->", "->>", "#>", "#>>", "[]", "(json record field)", "(json record field)>" ->
          call.arguments().getLast().type().equals(SqlType.INTEGER)
              ? ANY_ELEMENT
              : PathPushdown.namesIn(call.arguments().getLast());
      default -> List.of();
    };
  }
}
