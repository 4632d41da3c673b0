package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import java.util.List;
import java.util.stream.Stream;

/** Finds the defects that release 0.4.0 did not know of, in what it or an earlier one has left. */
record LaterDefects(
    Catalog catalog, CommittedEpoch latest, ViewGraphs graphs, OutdatedPlans plans) {
  LaterDefects(Catalog catalog, CommittedEpoch latest) {
    this(catalog, latest, new ViewGraphs(catalog), new OutdatedPlans(catalog));
  }

  List<Defect> of(Relation relation) {
    if (!(relation instanceof Relation.View view) || view.graph() == null) {
      return List.of();
    }
    DoubtedInputs inputs = new DoubtedInputs(catalog, latest, graphs);
    boolean isComplete = !view.building() && inputs.isLevelWithInput(view);
    return Stream.of(
            plans.in(view, graphs).stream(),
            SplitSums.suspectedIn(view.id(), graphs.physical(view), latest.epoch() + 1, isComplete)
                .stream(),
            inputs.in(view),
            WidenedColumns.in(view, catalog, graphs))
        .flatMap(defects -> defects)
        .toList();
  }
}
