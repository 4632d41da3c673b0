package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.topn.TopNOperator;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the rankings in which rows only ever move up, as groups of appended rows do by their count.
 * A row that has no place then need not be stored: it comes again when it changes.
 */
final class MonotoneRanking {
  private MonotoneRanking() {}

  static boolean holds(Rel.TopN topN, OperatorNode.Grouping grouping, Pipeline between) {
    AggregateSpec spec = grouping.spec();
    if (spec.retractable() || !between.onlyCopies()) {
      return false;
    }
    Set<Integer> keysSeen = new HashSet<>();
    for (int column : topN.partition()) {
      if (between.originOf(column) >= spec.keys().size()) {
        return false;
      }
      keysSeen.add(between.originOf(column));
    }
    List<SortKey> order =
        topN.ranking() == Rel.Ranking.ROW_NUMBER ? TopNOperator.totalOrder(topN) : topN.order();
    for (SortKey key : order) {
      int origin = between.originOf(key.column());
      if (origin < spec.keys().size()) {
        keysSeen.add(origin);
      } else if (keysSeen.size() < spec.keys().size()
          && !improves(spec.states().get(spec.outputs().get(origin)), key)) {
        return false;
      }
    }
    return true;
  }

  private static boolean improves(AggregateCall call, SortKey order) {
    return switch (call.function()) {
      case COUNT -> order.descending();
      case MAX -> order.descending() && !order.nullsFirst();
      case MIN -> !order.descending() && !order.nullsFirst();
      default -> false;
    };
  }
}
