package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.plan.AggregateCall;

/** Estimates how many times the scratch memory of a narrow, plain operator another one needs. */
final class ToolWeights {
  /** The columns or accumulators that the weight 1 covers. */
  private static final int NARROW_WIDTH = 8;

  private ToolWeights() {}

  static int of(NodeInput input) {
    return ofWidth(input.types().size());
  }

  static int of(OperatorNode node) {
    if (node instanceof OperatorNode.Grouping grouping) {
      AggregateSpec spec = grouping.spec();
      return ofWidth(spec.keys().size() + spec.states().size())
          + spec.states().stream().mapToInt(call -> tablesOf(call, spec)).sum();
    }
    int results =
        node instanceof OperatorNode.Windowing window ? window.window().calls().size() : 0;
    return ofWidth(results + node.inputs().stream().mapToInt(input -> input.types().size()).sum());
  }

  /** Returns how many tables of values an accumulator has, each as large as one of groups. */
  private static int tablesOf(AggregateCall call, AggregateSpec spec) {
    return switch (call.function()) {
      case COUNT, SUM -> call.distinct() ? 1 : 0;
      case MIN, MAX -> spec.retractable() ? 2 : 0;
      case COLLECT, APPROX_COUNT, HISTOGRAM, PERCENTILE -> 1;
    };
  }

  private static int ofWidth(int columns) {
    return Math.max(1, Math.ceilDiv(columns, NARROW_WIDTH));
  }
}
