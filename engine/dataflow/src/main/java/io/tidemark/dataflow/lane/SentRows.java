package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.runner.NodeRunner;
import io.tidemark.dataflow.runner.StoredRows;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.topn.PartitionRows;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a node has sent along an edge, by reading its table again. It hides those
 * that a building view has not got yet, which would otherwise count twice.
 */
final class SentRows implements JoinOperator.Lookup, PartitionRows {
  private final RelationId view;
  private final StoredRows stored;

  /** Rows that fail were counted when they came, so they are just left out. */
  private final PipelineRunner edge;

  private final BytesVector found = new BytesVector();
  private @Nullable Predicate<byte[]> loaded;

  SentRows(RelationId view, StoredRows stored, Edge edge) {
    this.view = view;
    this.stored = stored;
    this.edge = new PipelineRunner(edge.pipeline());
  }

  static SentRows along(StageSchedule schedule, RelationId view, Edge edge) {
    StageSchedule.Task producer = schedule.producer(view, edge).orElseThrow();
    // Only a failed formula of an aggregate depends on the reader. Other rows say if they exist.
    boolean goesByColumn =
        producer.node() instanceof OperatorNode.Grouping
            ? edge.readsOnlyItsColumnsIn(schedule.relationOf(view))
            : edge.origin() instanceof Edge.Stored;
    StoredRows stored =
        goesByColumn
            ? StoredRows.of(StoredLayout.of(producer.graph()), edge.pipeline().columnsRead())
            : NodeRunners.rowsOf(producer);
    return new SentRows(view, stored, edge);
  }

  /**
   * Returns a runner that may read these rows, since each of its turns first notes how far they go.
   */
  NodeRunner readBy(NodeRunner runner) {
    return (turn, inputs, activeRoutes) -> {
      loaded =
          view.equals(stored.table().relation())
              ? null
              : BackfillScan.loadedKeys(view, stored.table(), turn);
      runner.run(turn, inputs, activeRoutes);
    };
  }

  @Override
  public Batch find(BytesVector keys, ShardReader state) {
    found.clear();
    state.get(stored.table(), keys, found);
    return read(keys, found);
  }

  @Override
  public void scan(byte[] partition, ShardReader state, Consumer<Batch> rows) {
    stored.scan(
        state, KeyRange.prefixed(partition), (keys, values) -> rows.accept(read(keys, values)));
  }

  /** Hands over all of a shard's rows. */
  void scanAll(ShardReader state, Consumer<Batch> rows) {
    stored.scan(state, KeyRange.ALL, (keys, values) -> rows.accept(read(keys, values)));
  }

  private Batch read(BytesVector keys, BytesVector values) {
    for (int key = 0; loaded != null && key < keys.size; key++) {
      if (!loaded.test(keys.bytes(key))) {
        values.setNull(key);
      }
    }
    return edge.run(stored.reader().read(keys, values));
  }
}
