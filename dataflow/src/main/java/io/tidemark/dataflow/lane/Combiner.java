package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.aggregate.Feed;
import io.tidemark.dataflow.aggregate.GroupTable;
import io.tidemark.dataflow.exchange.Destination;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import java.util.List;

/** Sums up an aggregate's rows before they are sent, in a table small enough to stay in cache. */
final class Combiner {
  private static final int MAX_GROUPS = 2048;

  /** Groups hold sets of values too, so few groups can still grow large. */
  private static final int MAX_ROWS = 16 * MAX_GROUPS;

  /** A probe costs about a tenth of what a record does on its way to the stored group. */
  private static final int MIN_PERCENT_SAVED = 10;

  private static final int FILLS_BETWEEN_TRIALS = 15;
  private static final int TYPICAL_RECORD_BYTES = 32;

  private final GroupTable table;
  private final Destination destination;
  private int rows;
  private int fillsToBypass;

  Combiner(AggregateSpec spec, Destination destination) {
    table = new GroupTable(spec);
    this.destination = destination;
  }

  void add(Batch batch, Feed feed) {
    table.add(batch, feed);
    rows += batch.size();
    if (table.size() >= MAX_GROUPS || rows >= MAX_ROWS) {
      decideOnNextFill();
      drain();
    }
  }

  void addFailed(Batch keys, List<SqlException> errors) {
    table.addFailed(keys, errors);
    rows += keys.size();
  }

  private void decideOnNextFill() {
    if (fillsToBypass > 0) {
      fillsToBypass--;
    } else if (100L * (rows - table.size()) < (long) MIN_PERCENT_SAVED * rows) {
      fillsToBypass = FILLS_BETWEEN_TRIALS;
    }
    table.setCombining(fillsToBypass == 0);
  }

  int size() {
    return table.size();
  }

  long pendingBytes() {
    return (long) TYPICAL_RECORD_BYTES * table.size();
  }

  void drain() {
    if (table.size() > 0) {
      destination.send(table.keys(), table.states());
      table.clear();
      rows = 0;
    }
  }
}
