package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateInput;
import io.tidemark.dataflow.aggregate.GroupTable;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.List;

/** Updates an aggregate's table, with one get and one put for each group that an epoch touches. */
final class GroupingRunner implements NodeRunner, BlockReceiver.Receiver {
  private final OperatorNode.Grouping node;
  private final GroupTable table;
  private final RowReader reader;
  private final BytesVector before = new BytesVector();

  /** Makes a runner that publishes its groups as this reader decodes them. */
  GroupingRunner(OperatorNode.Grouping node, RowReader reader) {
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
    if (table.size() == 0) {
      return;
    }
    BytesVector keys = table.keys();
    BytesVector after = table.foldInto(turn.state(), node.table(), node.firstSidePart(), before);
    new ValueChanges(keys, before, after).apply(turn.state(), node.table(), reader, activeRoutes);
    table.clear();
  }
}
