package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.aggregate.AggregateInput;
import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.aggregate.GroupTable;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Destination;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.List;

/** Sums up an aggregate's rows before they are sent, in a table small enough to stay in cache. */
public final class Combiner implements BlockReceiver.Receiver {
  private static final int MAX_GROUPS = 2048;

  /** Groups hold sets of values too, so few groups can still grow large. */
  private static final int MAX_ROWS = 16 * MAX_GROUPS;

  /** A probe costs about a tenth of what a record does on its way to the stored group. */
  private static final int MIN_PERCENT_SAVED = 10;

  static final int FILLS_BETWEEN_TRIALS = 15;

  /** A record costs about three times what a row does in a block, and a probe as much again. */
  private static final int MIN_PERCENT_SAVED_OVER_BLOCKS = 70;

  private static final int SHIPPED_FILLS_BETWEEN_TRIALS = 63;
  private static final int TYPICAL_RECORD_BYTES = 32;

  /** A group may keep any of its rows' values, so long ones are handed on early. */
  private static final int MAX_LONG_VALUE_BYTES = 256 << 10;

  /** A sketch takes as many bytes as this many rows in blocks, and a set of fewer hashes more. */
  private static final int MIN_ROWS_PER_SKETCH = 2048;

  private final boolean hasSketches;
  private final GroupTable table;
  private final Destination destination;
  private int rows;
  private long longValueBytes;
  private int fillsToBypass;

  private long minRowsToShip;
  private long rowsToShip;
  private long rowsSinceFlush;
  private long usualRowsPerFlush;

  /** The keys of the last rows to ship, which are about as many as the last trial had. */
  private final KeyTable sample = new KeyTable();

  private int[] sampleNumbers = {};
  private int sampledRows;
  private int trialRows;

  /** Makes a combiner that leaves rows to blocks only if so many come between two flushes. */
  public Combiner(AggregateSpec spec, Destination destination, long minRowsToShip) {
    this.minRowsToShip = minRowsToShip;
    hasSketches = spec.hasSketches();
    table = new GroupTable(spec);
    this.destination = destination;
  }

  public void add(Batch batch, AggregateInput feed) {
    table.add(batch, feed);
    noteLongValues(batch);
    added(batch.size());
  }

  @Override
  public void add(BytesVector keys, Batch batch, AggregateInput feed) {
    table.add(keys, batch, feed);
    added(batch.size());
  }

  /** Notes that rows have come, and returns whether they had better be shipped as they are. */
  public boolean declines(int count) {
    boolean declines = rowsToShip > 0;
    rowsToShip -= count;
    rowsSinceFlush += count;
    return declines;
  }

  /**
   * Hears the keys of the rows that it has just declined, and goes on declining while they repeat
   * little. That spares a trial, whose few records would cost every shard a get and a put.
   */
  public void noteShipped(BytesVector keys) {
    if (rowsToShip < trialRows) {
      sampleNumbers = Scratch.atLeast(sampleNumbers, keys.size);
      sample.intern(keys, sampleNumbers);
      sampledRows += keys.size;
      if (rowsToShip <= 0 && blocksAreCheaper(sampledRows, sample.size())) {
        beginDeclining();
      }
    }
  }

  private void beginDeclining() {
    rowsToShip = (long) SHIPPED_FILLS_BETWEEN_TRIALS * trialRows;
    sample.clear();
    sampledRows = 0;
  }

  private boolean blocksAreCheaper(int rowCount, int groupCount) {
    return hasSketches
        ? rowCount < (long) MIN_ROWS_PER_SKETCH * groupCount
        : percentSaved(rowCount, groupCount) < MIN_PERCENT_SAVED_OVER_BLOCKS;
  }

  private static long percentSaved(int rowCount, int groupCount) {
    return 100L * (rowCount - groupCount) / rowCount;
  }

  /** Notes that rows do not fit blocks. */
  public void stopDeclining() {
    minRowsToShip = Long.MAX_VALUE;
    rowsToShip = 0;
  }

  private void noteLongValues(Batch batch) {
    for (Vector column : batch.columns()) {
      if (column instanceof BytesVector strings && strings.size == batch.size()) {
        long bytes = -(long) TYPICAL_RECORD_BYTES * strings.size;
        // Strings may be slices of a far longer array, but are never longer than that.
        for (int row = 0; strings.used + bytes > 0 && row < strings.size; row++) {
          bytes += strings.nulls[row] ? 0 : strings.lengths[row];
        }
        longValueBytes += Math.max(0, bytes);
      }
    }
  }

  private void added(int count) {
    rows += count;
    if (table.size() >= MAX_GROUPS || rows >= MAX_ROWS) {
      decideOnNextFill();
      drain();
    } else if (longValueBytes > MAX_LONG_VALUE_BYTES) {
      drain();
    }
  }

  public void addFailed(Batch keys, List<SqlException> errors) {
    table.addFailed(keys, errors);
    rows += keys.size();
  }

  private void decideOnNextFill() {
    long percentSaved = percentSaved(rows, table.size());
    if (fillsToBypass > 0) {
      fillsToBypass--;
    } else if (blocksAreCheaper(rows, table.size()) && isBusy()) {
      trialRows = rows;
      beginDeclining();
    } else if (percentSaved < MIN_PERCENT_SAVED) {
      fillsToBypass = FILLS_BETWEEN_TRIALS;
    }
    table.setCombining(fillsToBypass == 0);
  }

  private boolean isBusy() {
    return Math.max(usualRowsPerFlush, rowsSinceFlush) >= minRowsToShip;
  }

  public void flush() {
    // In short epochs the table may never fill.
    if (rows >= minRowsToShip) {
      decideOnNextFill();
    }
    drain();
    if (rowsSinceFlush > 0) {
      usualRowsPerFlush = Math.max(rowsSinceFlush, usualRowsPerFlush / 2);
      rowsSinceFlush = 0;
      rowsToShip = isBusy() ? rowsToShip : 0;
    }
  }

  public int size() {
    return table.size();
  }

  public long pendingBytes() {
    return (long) TYPICAL_RECORD_BYTES * table.size();
  }

  public void drain() {
    if (table.size() > 0) {
      destination.send(table.keys(), table.states());
      table.clear();
      rows = 0;
      longValueBytes = 0;
    }
  }
}
