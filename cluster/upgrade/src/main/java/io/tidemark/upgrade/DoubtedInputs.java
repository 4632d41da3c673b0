package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.Evidence;
import io.tidemark.protocol.CommittedEpoch;
import java.util.List;
import java.util.stream.Stream;

/**
 * Suspects the old operators that are wrong only if their input has had rare values, so that
 * marking them all would fail many right views. The workers read that input again.
 */
record DoubtedInputs(Catalog catalog, CommittedEpoch latest, ViewGraphs graphs) {
  private static final String ZONES =
      "its rows may name time zones that an earlier release had other rules for";
  private static final String COSTS =
      "release 0.1.0 may have counted rows that release 0.2.0 found too costly to take back";

  Stream<Defect> in(Relation.View view) {
    if (view.oldOperators().isEmpty()) {
      return Stream.empty();
    }
    PhysicalGraph graph = graphs.physical(view);
    List<Integer> ofFirstRelease = new Provenance(catalog, latest).ofFirstRelease(view, graph);
    Stream.Builder<Defect> defects = Stream.builder();
    for (int operator : view.oldOperators()) {
      OperatorNode node = graph.operators().get(operator - 1).node();
      for (ChangedFunctions.Part part : ChangedFunctions.partsOf(node, catalog, graphs)) {
        if (ChangedZones.areNamedByRows(part)) {
          // A row whose retraction is still waiting is no longer in the input.
          defects.add(
              defect(ZONES, operator, part, Evidence.Kind.CHANGED_ZONES, isLevelWithInput(view)));
        }
        if (ofFirstRelease.contains(operator)
            && part.isRetractable()
            && CostlyCalls.mayMeetLongValues(part.expressions())) {
          // Other views count a retraction that has failed, until another such row comes.
          defects.add(
              defect(COSTS, operator, part, Evidence.Kind.COSTLY_ROWS, !SkippedRows.areKept(view)));
        }
      }
    }
    return defects.build();
  }

  /** Returns whether a view has taken all changes of its inputs, and the next epoch adds none. */
  boolean isLevelWithInput(Relation.View view) {
    return !catalog.suspended().containsKey(view.id())
        && latest.errors().stream()
            .noneMatch(error ->
                error.isLargeWrite()
                    ? view.reads().contains(error.view())
                    : error.view().equals(view.id()) && (error.passes() || error.blocks()));
  }

  private Defect defect(
      String cause, int operator, ChangedFunctions.Part part, Evidence.Kind kind, boolean canTell) {
    Evidence wanted = new Evidence(kind, latest.epoch() + 1, part.edge());
    return new Defect(cause, operator, null, false, canTell ? wanted : null);
  }
}
