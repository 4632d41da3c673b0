package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.layout.CountedReader;
import io.tidemark.dataflow.layout.CountedRows;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.storage.TableId;
import java.util.List;

/** Updates the table of a view that is stored as counted rows. */
final class StoringRunner implements NodeRunner {
  private final TableId table;
  private final CountedRows rows;
  private final RowReader reader;

  StoringRunner(Node.Storing node) {
    table = node.table();
    reader = new CountedReader(node.input().types(), node.input().key());
    rows = new CountedRows(node.input().types(), node.input().key());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, Audience audience) {
    Records records = inputs.getFirst();
    if (records.size() > 0) {
      rows.sum(records.keys, records.values);
      rows.addSumsTo(turn.state(), table);
      if (audience.isListening()) {
        audience.publish(reader, rows.summedRows(), rows.summedCounts());
      }
    }
  }
}
