package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rows that an aggregate has sent along an edge, by reading its table again. */
final class GroupLookup implements JoinOperator.Lookup {
  private final RelationId view;
  private final StoredRows groups;

  /** Rows that fail were counted when they came, so they are just left out. */
  private final PipelineRunner edge;

  private final BytesVector values = new BytesVector();
  private @Nullable Predicate<byte[]> loaded;

  GroupLookup(RelationId view, StoredRows groups, Edge edge) {
    this.view = view;
    this.groups = groups;
    this.edge = new PipelineRunner(edge.pipeline());
  }

  /** Hides the rows of another view that this one is building from and has not got yet. */
  void beginTurn(NodeRunner.Turn turn) {
    loaded =
        view.equals(groups.table().relation())
            ? null
            : BackfillScan.loadedKeys(view, groups.table(), turn);
  }

  @Override
  public Batch find(BytesVector keys, ShardReader state) {
    values.clear();
    state.get(groups.table(), keys, values);
    for (int key = 0; loaded != null && key < keys.size; key++) {
      if (!loaded.test(keys.bytes(key))) {
        values.setNull(key);
      }
    }
    return edge.run(groups.reader().read(keys, values));
  }
}
