package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.CountedReader;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.plan.Expr;
import io.tidemark.storage.TableId;
import io.tidemark.storage.runs.Room;
import io.tidemark.storage.runs.RunWriter;
import io.tidemark.storage.runs.SortedRuns;
import java.util.List;
import java.util.stream.IntStream;

/** Updates the table of a view that is stored as counted rows. */
public final class StoringRunner implements NodeRunner {
  private final TableId table;
  private final CountedRows rows;
  private final RowReader reader;

  /** A view may take back a skipped row that only its earlier version has set aside. */
  private final boolean lenient;

  private final Room room;

  public StoringRunner(
      OperatorNode.Storing node, List<Expr.Literal> added, boolean lenient, Room room) {
    this.room = room;
    this.lenient = lenient;
    table = node.table();
    reader = new CountedReader(node.input().types(), node.input().key(), added);
    rows = new CountedRows(node.input().types(), node.input().key());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Records records = inputs.getFirst();
    if (records.size() == 0) {
      if (table.inRuns()) {
        RunWriter.USUAL.settle(turn.state(), table, turn.timeMicros(), room);
      }
      return;
    }
    if (table.inRuns()) {
      // Nothing listens to an index.
      activeRoutes.countWritten(addToRuns(records, turn));
      return;
    }
    activeRoutes.countWritten(addOneByOne(records, turn, table));
    if (activeRoutes.isListening()) {
      activeRoutes.publish(reader, rows.summedRows(), rows.summedCounts());
    }
  }

  /** Returns how many rows have changed. */
  private int addToRuns(Records records, Turn turn) {
    int[] lengths = records.keys.lengths;
    int[] longRows =
        IntStream.range(0, records.size()).filter(row -> SortedRuns.isLong(lengths[row])).toArray();
    Records shortRows = records;
    int changed = 0;
    if (longRows.length > 0) {
      changed = addOneByOne(records.select(longRows), turn, table.longRows());
      shortRows =
          records.select(
              IntStream.range(0, records.size())
                  .filter(row -> !SortedRuns.isLong(lengths[row]))
                  .toArray());
    }
    return changed
        + RunWriter.USUAL.add(
            turn.state(), table, shortRows.keys, shortRows.values, turn.timeMicros(), room);
  }

  private int addOneByOne(Records records, Turn turn, TableId target) {
    rows.sum(records.keys, records.values);
    rows.addSumsTo(turn.state(), target, lenient);
    return rows.summedRows().size;
  }
}
