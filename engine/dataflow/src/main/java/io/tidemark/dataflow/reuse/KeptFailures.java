package io.tidemark.dataflow.reuse;

import io.tidemark.dataflow.aggregate.FailedGroups;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.KeptState.ReuseCondition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.EventNotes;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Knows where rows have failed in a view's old version, and when that makes a node's state wrong
 * for the new one.
 *
 * @param errors those of the old version
 */
record KeptFailures(
    Catalog catalog, Relation.View old, List<OperatorNode> oldNodes, List<RelationStatus> errors) {
  /**
   * Returns where no row may have failed if a view is to keep an old node.
   *
   * @param failsAlike whether the same rows fail on their way to the view's node, in the same way
   */
  List<ReuseCondition> provisos(Relation.View view, int node, boolean failsAlike) {
    List<ReuseCondition> provisos = new ArrayList<>();
    if (!failsAlike || !readsAlike(view, node)) {
      provisos.add(new ReuseCondition(node, false));
    }
    // Such a group counts its failed rows among the others.
    if (SkippedRows.areKept(view) != SkippedRows.areKept(old)
        && oldNodes.get(node) instanceof OperatorNode.Grouping grouping
        && grouping.spec().retractable()) {
      provisos.add(new ReuseCondition(node, true));
    }
    // The node has never got what the view is going to see in a failed group below it.
    if (FailedGroups.in(view) != FailedGroups.in(old)) {
      edgesOf(node)
          .forEach(edge -> {
            if (edge.origin() instanceof Edge.Upstream(int below)
                && oldNodes.get(below) instanceof OperatorNode.Grouping) {
              provisos.add(new ReuseCondition(below, true));
            }
          });
    }
    return provisos;
  }

  /** An earlier layout fails for the formulas of another view even if it does not read them. */
  private boolean readsAlike(Relation.View view, int node) {
    return edgesOf(node)
        .filter(edge ->
            edge.origin() instanceof Edge.Stored(var id)
                && catalog.get(id) instanceof Relation.View)
        .allMatch(edge -> edge.readsOnlyItsColumnsIn(view) == edge.readsOnlyItsColumnsIn(old));
  }

  /** Release 0.1.0 did not count the rows that it skipped or stored under a key. */
  boolean holds(ReuseCondition proviso) {
    int node = proviso.earlierOperator();
    boolean mayBeUncounted =
        old.layoutVersion() == 0
            && (SkippedRows.areKept(old)
                || oldNodes.get(node) instanceof OperatorNode.Grouping
                || oldNodes.get(node).holdsOnlyRows()
                || errors.stream().anyMatch(error -> error.operator() == 0));
    return errors.stream().noneMatch(proviso::isBrokenBy) && !(mayBeUncounted && canFail(node));
  }

  boolean hasFailed(int node) {
    return errors.stream().anyMatch(new ReuseCondition(node, false)::isBrokenBy);
  }

  /**
   * Returns whether it is better to build a node again: a row that fails might end the build, or be
   * missing from the list of skipped rows.
   */
  boolean isRisky(Relation.View view, int node, List<ReuseCondition> provisos) {
    return Stream.concat(
            provisos.stream().map(ReuseCondition::earlierOperator),
            Stream.of(node).filter(_ -> SkippedRows.areKept(view) && retracts(node)))
        .anyMatch(each -> canFail(each) || hasFailed(each));
  }

  /**
   * Returns an error for {@link KeptState#skipped}, which keeps only a count that cannot change.
   */
  ViewError asExample(ViewError error) {
    boolean lasts =
        !EventNotes.eventOf(error.example()).isEmpty() || !retracts(error.operator() - 1);
    return lasts ? error : error.withRows(0);
  }

  /** Returns whether any of the rows that come to an old node can be retracted. */
  private boolean retracts(int node) {
    return edgesOf(node).anyMatch(edge -> edge.atOrigin().retractable());
  }

  private boolean canFail(int node) {
    return (oldNodes.get(node) instanceof OperatorNode.Joining joining
            && Stream.ofNullable(joining.join().condition()).anyMatch(ReuseErrorMasking::canFail))
        || edgesOf(node)
            .map(Edge::pipeline)
            .flatMap(Pipeline::expressions)
            .anyMatch(ReuseErrorMasking::canFail)
        || edgesOf(node).map(Edge::origin).anyMatch(this::hasFailedRows);
  }

  /** Returns whether an origin may pass on rows that have an error in place of some values. */
  private boolean hasFailedRows(Edge.Origin origin) {
    return switch (origin) {
      case Edge.Upstream(int below) -> canFail(below);
      case Edge.Stored(var id) ->
          catalog.get(id) instanceof Relation.View input
              && !SkippedRows.areKept(input)
              && (Rels.expressions(input.plan()).stream().anyMatch(ReuseErrorMasking::canFail)
                  || input.reads().stream().map(Edge.Stored::new).anyMatch(this::hasFailedRows));
      default -> false;
    };
  }

  private Stream<Edge> edgesOf(int node) {
    return oldNodes.get(node).edges().stream();
  }
}
