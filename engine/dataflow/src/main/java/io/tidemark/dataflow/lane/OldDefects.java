package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Route;
import io.tidemark.dataflow.graph.StageSchedule;
import io.tidemark.dataflow.graph.UnsettledTies;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the views fail their reads that release 0.1.0 may have filled with wrong rows. */
final class OldDefects {
  private OldDefects() {}

  /** Fails a task's view if it has such a defect, and notes in a shard that it has. */
  static void check(StageSchedule.Task task, Catalog catalog, ShardWriter state, ErrorLog errors) {
    String defect = defectOf(task, catalog);
    if (defect == null) {
      return;
    }
    TableId notes = ViewGraph.defectTable(task.node().ownTable());
    BytesVector key = new BytesVector();
    BytesVector noted = new BytesVector();
    key.add(task.view().toString());
    state.get(notes, key, noted);
    if (noted.isNull(0)) {
      state.put(notes, key, key);
      errors.addCondition(ViewError.changedMeaning(task.view(), defect));
    }
  }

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

  private static @Nullable String defectOf(StageSchedule.Task task, Catalog catalog) {
    return UnsettledTies.occurIn(task, catalog)
        ? "release 0.1.0 let the uses of a WITH query keep different rows of a tie"
        : null;
  }
}
