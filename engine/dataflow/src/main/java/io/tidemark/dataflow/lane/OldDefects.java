package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Route;
import io.tidemark.dataflow.graph.StageSchedule;
import io.tidemark.plan.Relation;
import io.tidemark.plan.ViewError;
import io.tidemark.types.Column;
import java.util.List;

/** Makes the views fail their reads that release 0.1.0 may have filled with wrong rows. */
final class OldDefects {
  private OldDefects() {}

  /** The catalog does not say that a column has durations, so only a new event can. */
  static void checkDuration(
      Relation source, String field, StageSchedule schedule, ErrorLog errors) {
    List<Column> columns = source.columns();
    for (Route route : schedule.routesFrom(new Edge.Events(source.id()))) {
      if (route.task().graph().relation() instanceof Relation.View view
          && view.layoutVersion() == 0
          && view.isOfEarlierRelease()
          && (view.inheritance() == null || view.inheritance().of(route.task().index()).isPresent())
          && route.edge().pipeline().columnsRead().stream()
              .anyMatch(column -> columns.get(column).name().equalsIgnoreCase(field))) {
        errors
            .at(route.task())
            .addCondition(
                ViewError.changedMeaning(
                    view.id(),
                    "release 0.1.0 read the durations in \"%s\" as seconds".formatted(field)));
      }
    }
  }
}
