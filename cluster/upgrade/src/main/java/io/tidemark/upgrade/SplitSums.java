package io.tidemark.upgrade;

import static io.tidemark.plan.AggregateCall.Function.COUNT;
import static io.tidemark.plan.AggregateCall.Function.MAX;
import static io.tidemark.plan.AggregateCall.Function.MIN;
import static io.tidemark.plan.AggregateCall.Function.SUM;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.types.SqlType;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the aggregates that release 0.3.0 may have spoiled. Beside megabytes of long groups, it
 * could give a group a retraction in an earlier pass than its row, and took the group for empty.
 */
final class SplitSums {
  private static final Set<AggregateCall.Function> OF_THAT_RELEASE = Set.of(COUNT, SUM, MIN, MAX);
  private static final String CAUSE =
      "release 0.3.0 could lose totals if one epoch brought over 8 MiB of long keys or values";

  private SplitSums() {}

  static Stream<Defect> in(PhysicalGraph graph, Provenance provenance) {
    return IntStream.rangeClosed(1, graph.operators().size())
        .filter(number -> {
          PhysicalGraph.Operator operator = graph.operators().get(number - 1);
          return operator.node() instanceof OperatorNode.Grouping grouping
              && isAtRisk(grouping.spec())
              && provenance.mayPredate(Release.V0_4, operator.tables().owner());
        })
        .mapToObj(number -> new Defect(CAUSE, number, null));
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
