package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateInput;
import io.tidemark.dataflow.aggregate.GroupTable;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Updates an aggregate's table, with one get and one put for each group that an epoch touches. */
final class GroupingRunner implements NodeRunner, BlockReceiver.Receiver {
  private final OperatorNode.Grouping node;
  private final GroupTable table;
  private final RowReader reader;
  private final @Nullable OpenGroups open;
  private final BytesVector before = new BytesVector();

  /**
   * Makes a runner that publishes its groups as this reader decodes them.
   *
   * @param open null if it publishes every change
   */
  GroupingRunner(OperatorNode.Grouping node, RowReader reader, @Nullable OpenGroups open) {
    this.open = open;
    this.node = node;
    table = new GroupTable(node.spec());
    this.reader = reader;
  }

  /** Adds rows to those of the next run. */
  @Override
  public void add(BytesVector keys, Batch rows, AggregateInput feed) {
    table.add(keys, rows, feed);
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Records records = inputs.getFirst();
    table.merge(records.keys, records.values);
    if (node.runsWithoutInput(turn.shard())) {
      table.addEmptyKey();
    }
    if (open != null) {
      open.run(turn, fold(turn.state()), reader, activeRoutes);
    } else if (table.size() > 0) {
      fold(turn.state()).apply(turn.state(), node.table(), reader, activeRoutes);
    }
    table.clear();
  }

  private ValueChanges fold(ShardWriter state) {
    BytesVector keys = table.keys();
    return new ValueChanges(
        keys,
        before,
        keys.size == 0
            ? before
            : table.foldInto(state, node.table(), node.firstSidePart(), before));
  }
}
