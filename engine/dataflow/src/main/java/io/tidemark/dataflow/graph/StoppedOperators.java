package io.tidemark.dataflow.graph;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the operators of a view whose state is out of date: those that have failed, and all that
 * they feed. The others go on while the view is suspended, so that its next version can keep their
 * totals. So does an aggregate whose first input is sound, since it may stand for {@linkplain
 * io.tidemark.dataflow.rewrite.AggregateJoinRewrite two}.
 */
public final class StoppedOperators {
  private final Catalog catalog;
  private final List<OperatorNode> nodes;

  private final BitSet outdated = new BitSet();
  private final BitSet partlySound = new BitSet();

  /**
   * Finds them among a view's nodes.
   *
   * @param spoiled further operators, counted from 1, that count as failed
   */
  public StoppedOperators(
      Catalog catalog, RelationId view, List<OperatorNode> nodes, List<Integer> spoiled) {
    this.catalog = catalog;

    this.nodes = nodes;
    catalog
        .failedOperators()
        .getOrDefault(view, List.of())
        .forEach(operator -> outdated.set(operator - 1));

    spoiled.forEach(operator -> outdated.set(operator - 1));
    if (outdated.isEmpty() && !catalog.hasMissedRows(view)) {
      return;
    }
    for (int node = 0; node < nodes.size(); node++) {
      List<Edge> edges = nodes.get(node).edges();
      if (!outdated.get(node) && edges.stream().anyMatch(this::isOutdated)) {
        outdated.set(node);
        partlySound.set(
            node,
            nodes.get(node) instanceof OperatorNode.Grouping && !isOutdated(edges.getFirst()));
      }
    }
    outdated.set(nodes.size() - 1);
  }

  /** Returns whether a node gets no rows at all any more. */
  public boolean isStopped(int node) {
    return outdated.get(node) && !partlySound.get(node);
  }

  /** Returns whether an edge of a node that goes on carries no rows any more. */
  public boolean isCut(int node, Edge edge) {
    return partlySound.get(node) && isOutdated(edge);
  }

  private boolean isOutdated(Edge edge) {
    return switch (edge.origin()) {
      case Edge.Upstream(int below) -> outdated.get(below);
      case Edge.Stored(RelationId input) -> catalog.hasMissedRows(input);
      default -> false;
    };
  }

  public boolean hasPartlySoundNodes() {
    return !partlySound.isEmpty();
  }

  /** Returns whether all that a next version's node uses of a node's state is up to date. */
  public boolean canServe(int node, OperatorNode heir) {
    if (!partlySound.get(node)) {
      return !outdated.get(node);
    }
    List<Edge> edges = heir.edges();
    return !edges.isEmpty()
        && SeveredRows.are(edges.getLast())
        && nodes.get(node).edges().stream().limit(edges.size() - 1L).noneMatch(this::isOutdated);
  }
}
