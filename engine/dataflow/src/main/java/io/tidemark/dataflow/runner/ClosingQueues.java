package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Deadlines;
import io.tidemark.dataflow.graph.Finality;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Adds up the changes of each row, and hands the row over once it is final.
 *
 * <p>Each source has a queue, and a row waits in the first that has not got past it, so that its
 * retraction finds it. A key is the queue's number from 1, the row's deadline there, and the row.
 * Under 0 and a queue's number lies the last key that was taken from it.
 */
public final class ClosingQueues {
  private static final int PAGE_ROWS = 1024;

  private final RelationId view;
  private final TableId table;
  private final TurnBudget budget;
  private final Lag lag;
  private final Deadlines deadlines;
  private final RowDecoder rows;
  private final CountedRows entries = new CountedRows(List.of(), List.of());
  private final Records lastTaken = new Records();
  private final Records waiting = new Records();
  private final Records closed = new Records();
  private final Records page = new Records();
  private final BytesVector taken = new BytesVector();

  /** Reads the rows that wait, which may be no more than keys. */
  public interface RowDecoder {
    Vector[] columnsOf(BytesVector rows, BytesVector counts);
  }

  public ClosingQueues(
      RelationId view,
      TableId table,
      Finality finality,
      RowDecoder rows,
      TurnBudget budget,
      Lag lag) {
    this.view = view;
    this.table = table;
    this.rows = rows;
    this.budget = budget;
    this.lag = lag;
    deadlines = new Deadlines(finality);
    for (int queue = 0; queue < deadlines.sources().size(); queue++) {
      lastTaken.keys.add(keyOf(0, queue + 1));
    }
  }

  /** Takes rows with their weights, and hands over the final ones in the same form. */
  public void run(NodeRunner.Turn turn, Records input, Consumer<Records> output) {
    ShardWriter state = turn.state();

    budget.beginTurn();
    budget.countInput(TurnBudget.bytesOf(input.keys));
    lastTaken.values.clear();
    state.get(table, lastTaken.keys, lastTaken.values);
    enqueue(input.keys, input.values, 0, state);
    if (closed.size() > 0) {
      throw new InvariantViolation(table + " got a change of a row that was final");
    }
    boolean isLevel = true;
    for (int queue = 0; queue < lastTaken.size() && isLevel; queue++) {
      isLevel = takeDue(queue, turn, output);
    }
    lag.note(!isLevel, turn.timeMicros(), state);
  }

  /** Moves on the rows that a queue's watermark has passed, and returns whether it has all. */
  private boolean takeDue(int queue, NodeRunner.Turn turn, Consumer<Records> output) {
    ShardWriter state = turn.state();
    long watermark = turn.epoch().watermarks().of(view, deadlines.sources().get(queue));
    byte[] end = keyOf(queue + 1, watermark);
    KeyRange due = new KeyRange(keyOf(queue + 1, Watermark.NONE), end);
    boolean more =
        watermark != Watermark.NONE
            && (lastTaken.values.isNull(queue) || Slices.compare(lastTaken.values, queue, end) < 0);
    while (more) {
      byte[] after = lastTaken.values.isNull(queue) ? null : lastTaken.values.bytes(queue);
      more = state.scanPage(table, due, after, PAGE_ROWS, page.keys, page.values);
      if (page.size() == 0) {
        break;
      }
      BytesVector keys = page.keys;
      taken.clear();
      for (int row = 0; row < keys.size; row++) {
        int start = Varints.skip(keys.data, Varints.skip(keys.data, keys.starts[row]));
        taken.add(keys.data, start, keys.starts[row] + keys.lengths[row] - start);
      }
      enqueue(taken, page.values, queue + 1, state);
      output.accept(closed);
      IntStream.range(0, keys.size).forEach(page.values::setNull);
      state.put(table, keys, page.values);
      lastTaken.values.nulls[queue] = false;
      lastTaken.values.setFrom(queue, keys, keys.size - 1);
      state.put(table, lastTaken.keys, lastTaken.values);
      if (!budget.pay(TurnBudget.ORDERED_ROW_COST * TurnBudget.bytesOf(taken)) && more) {
        return false;
      }
    }
    return true;
  }

  /**
   * Adds changes to the queues from one on, and leaves those that none takes in {@link #closed}.
   */
  private void enqueue(BytesVector changes, BytesVector counts, int firstQueue, ShardWriter state) {
    waiting.clear();
    closed.clear();
    Vector[] columns =
        firstQueue < lastTaken.size() ? rows.columnsOf(changes, counts) : new Vector[0];
    for (int row = 0; row < changes.size; row++) {
      int queue = firstQueue;
      while (queue < lastTaken.size()
          && !addKey(queue, deadlines.of(queue, columns, row), changes, row)) {
        queue++;
      }
      if (queue < lastTaken.size()) {
        waiting.values.addFrom(counts, row);
      } else {
        closed.keys.addFrom(changes, row);
        closed.values.addFrom(counts, row);
      }
    }
    if (waiting.size() > 0) {
      entries.sum(waiting.keys, waiting.values);
      entries.addSumsTo(state, table);
    }
  }

  /** Adds a row's key in a queue to those that wait, unless the queue has got past it. */
  private boolean addKey(int queue, long deadline, BytesVector changes, int row) {
    BytesVector keys = waiting.keys;
    keys.reserveBytes(2 * Varints.MAX_BYTES + changes.lengths[row]);
    int at = writePrefix(keys.data, keys.used, queue + 1, deadline);
    System.arraycopy(changes.data, changes.starts[row], keys.data, at, changes.lengths[row]);
    keys.addWritten(at + changes.lengths[row] - keys.used);
    if (lastTaken.values.isNull(queue)
        || Slices.compare(keys, keys.size - 1, lastTaken.values.bytes(queue)) > 0) {
      return true;
    }
    Slices.truncate(keys, keys.size - 1);
    return false;
  }

  private static byte[] keyOf(int first, long second) {
    byte[] key = new byte[2 * Varints.MAX_BYTES];
    return Arrays.copyOf(key, writePrefix(key, 0, first, second));
  }

  private static int writePrefix(byte[] data, int at, int first, long second) {
    return Varints.write(data, Varints.write(data, at, first), second);
  }
}
