package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.Exprs;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.BytesVector;

/** Hands the whole contents of a stored relation, a shard at a time, to views that are building. */
final class Loader {
  private static final int PAGE_ROWS = 1024;

  private Loader() {}

  static void load(StoredLayout layout, ShardReader state, Audience audience) {
    RowReader reader = layout.newReader(Exprs.allColumns(layout.relation().columns().size()));
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] after = null;
    do {
      keys.clear();
      values.clear();
      int count = state.scan(layout.table(), KeyRange.ALL, after, PAGE_ROWS, keys, values);
      audience.publish(reader, keys, values);
      after = count == PAGE_ROWS ? keys.bytes(count - 1) : null;
    } while (after != null);
  }
}
