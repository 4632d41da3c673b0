package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus.OldDoubt;
import io.tidemark.protocol.CommittedEpoch;
import java.util.stream.Stream;

/**
 * Finds the old operators that are wrong if their input has had certain values. The input cannot
 * tell, since such a row may have done its harm and gone.
 */
record RareValues(
    Catalog catalog, CommittedEpoch latest, ViewGraphs graphs, Provenance provenance) {
  private static final String ZONES =
      "its rows may name time zones that an earlier release had other rules for";
  private static final String COSTS =
      "release 0.1.0 may have counted rows that release 0.2.0 found too costly to take back";

  Stream<Defect> in(Relation.View view) {
    PhysicalGraph graph = graphs.physical(view);
    Stream.Builder<Defect> defects = Stream.builder();
    for (int operator : view.oldOperators()) {
      OperatorNode node = graph.operators().get(operator - 1).node();
      if (ChangedZones.mayReadZoneNames(node, catalog, graphs)) {
        defects.add(new Defect(ZONES, operator, null));
      }
      if (hasFailedToRetract(view, operator)
          || (provenance.firstReleaseMayHaveMade(graph, operator - 1)
              && CostlyCalls.mayMeetLongValues(
                  ChangedFunctions.recomputed(node, catalog, graphs)))) {
        defects.add(new Defect(COSTS, operator, null));
      }
    }
    return defects.build();
  }

  /** Releases 0.4.0 and 0.5.0 noted that as an error, which the next epoch drops. */
  private boolean hasFailedToRetract(Relation.View view, int operator) {
    return latest.errors().stream()
        .anyMatch(error ->
            error instanceof OldDoubt
                && !error.confined()
                && error.view().equals(view.id())
                && error.operator() == operator);
  }
}
