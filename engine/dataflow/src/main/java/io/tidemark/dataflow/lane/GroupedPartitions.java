package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.topn.PartitionRows;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.function.Consumer;

/** Finds the rows that an aggregate has sent along an edge, for the groups with one key prefix. */
final class GroupedPartitions implements PartitionRows {
  private static final int PAGE_ROWS = 512;

  private final StoredRows groups;

  /** Rows that fail were counted when they came, so they are just left out. */
  private final PipelineRunner edge;

  GroupedPartitions(StoredRows groups, Edge edge) {
    this.groups = groups;
    this.edge = new PipelineRunner(edge.pipeline());
  }

  @Override
  public void scan(byte[] partition, ShardReader state, Consumer<Batch> rows) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] after = null;
    do {
      keys.clear();
      values.clear();
      int count =
          state.scan(groups.table(), KeyRange.prefixed(partition), after, PAGE_ROWS, keys, values);
      after = count == PAGE_ROWS ? keys.bytes(count - 1) : null;
      rows.accept(edge.run(groups.reader().read(keys, values)));
    } while (after != null);
  }
}
