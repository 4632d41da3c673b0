package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.layout.CountedRows;
import io.tidemark.storage.TableId;
import java.util.List;

/** Updates the table of a view that is stored as counted rows. */
final class StoringRunner implements NodeRunner {
  private final TableId table;
  private final CountedRows rows;

  StoringRunner(Node.Storing node) {
    table = node.table();
    rows = new CountedRows(node.input().types(), node.input().key());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, Audience audience) {
    Records records = inputs.getFirst();
    if (records.size() > 0) {
      rows.sum(records.keys, records.values);
      rows.addSumsTo(turn.state(), table);
      if (audience.isListening()) {
        audience.publish(rows::decode, rows.summedRows(), rows.summedCounts());
      }
    }
  }
}
