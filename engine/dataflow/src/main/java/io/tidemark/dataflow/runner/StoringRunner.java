package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.CountedReader;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.plan.Expr;
import io.tidemark.storage.TableId;
import java.util.List;

/** Updates the table of a view that is stored as counted rows. */
public final class StoringRunner implements NodeRunner {
  private final TableId table;
  private final CountedRows rows;
  private final RowReader reader;

  /** A view may take back a skipped row that only its earlier version has set aside. */
  private final boolean lenient;

  public StoringRunner(OperatorNode.Storing node, List<Expr.Literal> added, boolean lenient) {
    this.lenient = lenient;
    table = node.table();
    reader = new CountedReader(node.input().types(), node.input().key(), added);
    rows = new CountedRows(node.input().types(), node.input().key());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Records records = inputs.getFirst();
    if (records.size() > 0) {
      rows.sum(records.keys, records.values);
      rows.addSumsTo(turn.state(), table, lenient);
      activeRoutes.countWritten(rows.summedRows().size);
      if (activeRoutes.isListening()) {
        activeRoutes.publish(reader, rows.summedRows(), rows.summedCounts());
      }
    }
  }
}
