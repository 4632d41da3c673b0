package io.tidemark.upgrade;

import static io.tidemark.plan.AggregateCall.Function.COUNT;
import static io.tidemark.plan.AggregateCall.Function.MAX;
import static io.tidemark.plan.AggregateCall.Function.MIN;
import static io.tidemark.plan.AggregateCall.Function.SUM;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.state.Evidence;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the aggregates that release 0.3.0 may have spoiled. Beside megabytes of long groups, it
 * could give a group a retraction in an earlier pass than its row, and took the group for empty.
 * Any key of text allows that, so the stored groups or their input have to confirm it.
 */
final class SplitSums {
  private static final Set<AggregateCall.Function> OF_THAT_RELEASE = Set.of(COUNT, SUM, MIN, MAX);
  private static final String CAUSE =
      "release 0.3.0 could lose totals beside long keys or values, and it has many of those";
  private static final String MISMATCH =
      "an earlier release has left totals that are not those of its input";

  private SplitSums() {}

  /** Takes whether the view has got all of its input, so that it can be compared with that. */
  static List<Defect> suspectedIn(
      RelationId view, PhysicalGraph graph, long nextEpoch, boolean isComplete) {
    List<Defect> defects = new ArrayList<>();
    for (int operator = 1; operator <= graph.operators().size(); operator++) {
      if (graph.operators().get(operator - 1).node() instanceof OperatorNode.Grouping grouping
          && isAtRisk(grouping.spec())
          && !isOfFourthRelease(view, graph, operator)) {
        Evidence groups = new Evidence(Evidence.Kind.LONG_GROUPS, nextEpoch, 0);
        defects.add(new Defect(CAUSE, operator, null, false, groups));
        if (isComplete && grouping.panes() == null) {
          Evidence totals = new Evidence(Evidence.Kind.OTHER_TOTALS, nextEpoch, 0);
          defects.add(new Defect(MISMATCH, operator, null, false, totals));
        }
      }
    }
    return defects;
  }

  /** Only that release knew this optimization. A kept operator may be older than its graph. */
  private static boolean isOfFourthRelease(RelationId view, PhysicalGraph graph, int operator) {
    return graph.optimizations().contains(Optimization.IDENTIFYING_COLUMNS)
        && graph.operators().get(operator - 1).tables().owner().equals(view);
  }

  /** The first state is the count of rows, which stayed right. */
  private static boolean isAtRisk(AggregateSpec spec) {
    return spec.retractable()
        && spec.states().size() > 1
        && spec.states().stream().map(AggregateCall::function).allMatch(OF_THAT_RELEASE::contains)
        && Stream.concat(
                spec.keyTypes().stream(),
                spec.states().stream()
                    .filter(call -> call.argument() != AggregateCall.NONE)
                    .map(call -> spec.inputTypes().get(call.argument())))
            .anyMatch(SplitSums::mayBeLong);
  }

  private static boolean mayBeLong(SqlType type) {
    return switch (type.kind()) {
      case TEXT, VARCHAR, BYTEA, JSON, JSONB, ARRAY -> true;
      default -> false;
    };
  }
}
