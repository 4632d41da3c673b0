package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.plan.StoredGraph;
import java.util.List;

/**
 * Counts the tables that a graph's operators keep rows in. Those of passing backlogs are left out.
 */
final class StateTables {
  private StateTables() {}

  static StoredGraph.TableCount countIn(PhysicalGraph graph) {
    int inEachShard = 0;
    int elsewhere = 0;
    for (OperatorNode node : graph.nodes()) {
      int shards = node.inputs().stream().mapToInt(StateTables::shardsOf).max().orElseThrow();
      if (shards == Integer.MAX_VALUE) {
        inEachShard += tablesOf(node);
      } else {
        elsewhere += shards * tablesOf(node);
      }
    }
    return new StoredGraph.TableCount(inEachShard, elsewhere);
  }

  /** Returns how many shards an input's rows reach at most, however many there are. */
  private static int shardsOf(NodeInput input) {
    return switch (input.placement()) {
      case Distribution.ByColumns(List<Integer> columns) when columns.isEmpty() -> 1;
      case Distribution.Funnelled(int shards) -> shards;
      case Distribution.Banded band when band.bandKeyLength() == 0 -> band.width(Integer.MAX_VALUE);
      default -> Integer.MAX_VALUE;
    };
  }

  /** A table that only large groups or hot keys overflow into counts as half. */
  private static int tablesOf(OperatorNode node) {
    return switch (node) {
      case OperatorNode.Grouping(_, AggregateSpec spec, _, _, _) ->
          1
              + Math.ceilDiv(
                  (int) spec.states().stream().filter(call -> spec.valueTablesOf(call) > 0).count(),
                  2);
      case OperatorNode.Joining join -> join.sharedSide() < 0 ? 3 : 2;
      case OperatorNode.Appending _,
          OperatorNode.Bounding _,
          OperatorNode.LateListing _,
          OperatorNode.Ranking _,
          OperatorNode.SmallTopN _,
          OperatorNode.Upserting _,
          OperatorNode.Windowing _ ->
          2;
      case OperatorNode.Closing _,
          OperatorNode.Expiring _,
          OperatorNode.Following _,
          OperatorNode.PartialTopN _,
          OperatorNode.Sinking _,
          OperatorNode.Storing _ ->
          1;
      case OperatorNode.Expanding _,
          OperatorNode.Repeating _,
          OperatorNode.Thresholding _,
          OperatorNode.TopNRefill _,
          OperatorNode.Unnesting _ ->
          0;
    };
  }
}
