package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;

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
          + spec.states().stream().mapToInt(spec::valueTablesOf).sum();
    }
    int results =
        node instanceof OperatorNode.Windowing window ? window.window().calls().size() : 0;
    return ofWidth(results + node.inputs().stream().mapToInt(input -> input.types().size()).sum());
  }

  private static int ofWidth(int columns) {
    return Math.max(1, Math.ceilDiv(columns, NARROW_WIDTH));
  }
}
