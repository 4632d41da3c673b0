package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.StageSchedule;
import io.tidemark.dataflow.graph.UnsettledTies;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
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

  private static @Nullable String defectOf(StageSchedule.Task task, Catalog catalog) {
    return UnsettledTies.occurIn(task, catalog)
        ? "release 0.1.0 let the uses of a WITH query keep different rows of a tie"
        : null;
  }
}
