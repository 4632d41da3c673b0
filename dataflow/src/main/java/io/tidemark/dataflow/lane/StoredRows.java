package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.Exprs;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads a whole table of a shard, for a view that is building or a top-N that has run short. */
record StoredRows(TableId table, RowReader reader) {
  private static final int PAGE_ROWS = 1024;

  static StoredRows of(StoredLayout layout) {
    return new StoredRows(
        layout.table(), layout.newReader(Exprs.allColumns(layout.relation().columns().size())));
  }

  /** Publishes all rows, those that hold errors too. */
  void load(ShardReader state, Audience audience) {
    forEachPage(state, (keys, values) -> audience.publish(reader, keys, values));
  }

  /** Hands over the rows that hold no error. */
  void scan(ShardReader state, Consumer<Batch> rows) {
    forEachPage(state, (keys, values) -> rows.accept(reader.read(keys, values)));
  }

  private void forEachPage(ShardReader state, BiConsumer<BytesVector, BytesVector> pages) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] after = null;
    do {
      keys.clear();
      values.clear();
      int count = state.scan(table, KeyRange.ALL, after, PAGE_ROWS, keys, values);
      pages.accept(keys, values);
      after = count == PAGE_ROWS ? keys.bytes(count - 1) : null;
    } while (after != null);
  }
}
