package io.tidemark.dataflow.graph;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.ViewError;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the operators of a view whose state is out of date: those that have failed, and all that
 * they feed. The others go on while the view is suspended, so that its next version can keep their
 * totals.
 */
final class StoppedOperators {
  private StoppedOperators() {}

  /**
   * Returns their positions among the nodes.
   *
   * @param errors the view's own, of which those that last for good count as failures
   */
  static BitSet of(
      Catalog catalog, RelationId view, List<OperatorNode> nodes, List<ViewError> errors) {
    BitSet stopped = new BitSet();
    catalog
        .failedOperators()
        .getOrDefault(view, List.of())
        .forEach(operator -> stopped.set(operator - 1));
    errors.stream()
        .filter(error -> error.lastsForGood() && error.operator() > 0)
        .forEach(error -> stopped.set(error.operator() - 1));
    if (stopped.isEmpty() && !catalog.suspended().containsKey(view)) {
      return stopped;
    }
    for (int node = 0; node < nodes.size(); node++) {
      if (nodes.get(node).inputs().stream()
          .flatMap(input -> input.edges().stream())
          .anyMatch(edge ->
              switch (edge.origin()) {
                case Edge.Upstream(int below) -> stopped.get(below);
                case Edge.Stored(RelationId input) -> catalog.suspended().containsKey(input);
                default -> false;
              })) {
        stopped.set(node);
      }
    }
    stopped.set(nodes.size() - 1);
    return stopped;
  }
}
