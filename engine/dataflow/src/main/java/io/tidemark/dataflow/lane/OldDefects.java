package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Upserts;
import io.tidemark.plan.ViewError;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import java.util.List;

/** Marks the relations that release 0.1.0 may have filled with wrong values. */
final class OldDefects {
  private OldDefects() {}

  /** The catalog does not say that a column has durations, so only an event can. */
  static void checkDuration(
      Catalog catalog, RelationId id, String field, StageSchedule schedule, ErrorLog errors) {
    if (!(catalog.get(id) instanceof Relation.Source source && source.mayHaveMisreadDurations())) {
      return;
    }
    List<Column> columns = source.columns();
    for (int column = 0; column < columns.size() - source.addedValues().size(); column++) {
      String name = columns.get(column).name();
      if (!name.equalsIgnoreCase(field)) {
        continue;
      }
      if (Upserts.feed(source) && wasReadByFirstRelease(id, catalog)) {
        errors.addCondition(ViewError.wrongDurations(source.id(), name));
      }
      for (Route route : schedule.routesFrom(new Edge.Events(source.id()))) {
        if (route.task().graph().relation() instanceof Relation.View view
            && view.hasStateOfFirstRelease(route.task().index())
            && route.edge().pipeline().columnsRead().get(column)) {
          errors.at(route.task()).addCondition(ViewError.wrongDurations(view.id(), name));
        }
      }
    }
  }

  /** A source does not say which release made it, but a view that was never replaced does. */
  private static boolean wasReadByFirstRelease(RelationId source, Catalog catalog) {
    return catalog
        .views()
        .anyMatch(view ->
            view.layoutVersion() == 0
                && view.inheritance() == null
                && view.reads().contains(source));
  }
}
