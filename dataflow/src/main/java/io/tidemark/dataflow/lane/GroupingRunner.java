package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.GroupTable;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.BytesVector;
import java.util.List;

/** Updates an aggregate's table, with one get and one put for each group that an epoch touches. */
final class GroupingRunner implements NodeRunner {
  private final Node.Grouping node;
  private final GroupTable table;
  private final RowReader reader;
  private final BytesVector before = new BytesVector();

  /** Makes a runner that publishes its groups as this reader decodes them. */
  GroupingRunner(Node.Grouping node, RowReader reader) {
    this.node = node;
    table = new GroupTable(node.spec());
    this.reader = reader;
  }

  @Override
  public void run(int shard, List<Records> inputs, ShardWriter state, Audience audience) {
    Records records = inputs.getFirst();
    table.merge(records.keys, records.values);
    if (node.runsWithoutInput(shard)) {
      table.addEmptyKey();
    }
    if (table.size() == 0) {
      return;
    }
    BytesVector keys = table.keys();
    BytesVector after = table.foldInto(state, node.table(), node.firstSidePart(), before);
    dropUnchanged(keys, after);
    if (keys.size > 0) {
      state.put(node.table(), keys, after);
      if (audience.isListening()) {
        audience.retract(reader, keys, before);
        audience.publish(reader, keys, after);
      }
    }
    table.clear();
  }

  private void dropUnchanged(BytesVector keys, BytesVector after) {
    int kept = 0;
    for (int row = 0; row < keys.size; row++) {
      if (!Slices.equal(before, after, row)) {
        if (kept < row) {
          Slices.move(keys, row, kept);
          Slices.move(before, row, kept);
          Slices.move(after, row, kept);
        }
        kept++;
      }
    }
    Slices.truncate(keys, kept);
    Slices.truncate(before, kept);
    Slices.truncate(after, kept);
  }
}
