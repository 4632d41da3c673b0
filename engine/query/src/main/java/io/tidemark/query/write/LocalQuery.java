package io.tidemark.query.write;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.worker.OneShard;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.WorkLimit;
import java.util.List;
import java.util.function.Consumer;

/** Runs a plan to its end on one table of a shard that is at hand. */
final class LocalQuery {
  private LocalQuery() {}

  static void run(
      Relation.Table table,
      Rel plan,
      QueryContext values,
      ShardReader shard,
      Consumer<Batch> sink) {
    Catalog catalog = new Catalog(0, table.id().value() + 1, List.of(table));
    QueryContext context = Bindings.of(values).contextOn(new OneShard(shard, WorkLimit.current()));
    try (Cursor cursor = new PlannedQuery(plan, catalog).open(context)) {
      for (Step step = cursor.next(); !(step instanceof Step.Done); step = cursor.next()) {
        if (step instanceof Step.Rows(Batch rows)) {
          sink.accept(rows);
        }
      }
    }
  }
}
