package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.Consumer;

/** Builds a join's output in bounded batches. */
final class JoinOutput {
  static final int BATCH_ROWS = 1024;

  private final Vector[] columns;
  private int[] rows = {};
  private long[] weights = {};
  private int waiting;
  private Consumer<Batch> consumer = _ -> {};

  JoinOutput(List<SqlType> types) {
    columns = Batch.vectorsOf(types);
  }

  void sendTo(Consumer<Batch> next) {
    consumer = next;
    waiting = 0;
  }

  void sendPairs(Batch pairs, int[] selected, int count) {
    if (count == pairs.size()) {
      consumer.accept(pairs);
      return;
    }
    weights = Scratch.atLeast(weights, count);
    for (int i = 0; i < count; i++) {
      weights[i] = pairs.weight(selected[i]);
    }
    send(pairs.columns(), 0, columns.length, selected, count);
  }

  /** Sends those of a side's changes that their numbers of matches call for. */
  void sendAlone(Side side) {
    if (side.alone != Side.Alone.NEVER) {
      JoinChanges changes = side.changes;
      for (int change = 0; change < changes.size(); change++) {
        long weight = side.alone.copies(changes.matches[change]) * changes.weights[change];
        addAlone(side, changes.columns(), change, weight);
      }
      flushAlone(side, changes.columns());
    }
  }

  /** Queues a row without a partner. {@link #flushAlone} must follow before any other output. */
  void addAlone(Side side, Vector[] from, int row, long weight) {
    if (weight != 0) {
      rows = Scratch.atLeast(rows, waiting + 1);
      weights = Scratch.atLeast(weights, waiting + 1);
      rows[waiting] = row;
      weights[waiting++] = weight;
      if (waiting == BATCH_ROWS) {
        flushAlone(side, from);
      }
    }
  }

  void flushAlone(Side side, Vector[] from) {
    if (waiting > 0) {
      send(from, side.firstColumn, side.width, rows, waiting);
      waiting = 0;
    }
  }

  /**
   * Sends rows whose values fill {@code width} columns from {@code first} on. The rest are NULL.
   */
  private void send(Vector[] from, int first, int width, int[] selected, int count) {
    for (int i = 0; i < columns.length; i++) {
      if (i >= first && i < first + width) {
        columns[i].select(from[i - first], selected, count);
      } else {
        columns[i].clear();
        for (int row = 0; row < count; row++) {
          columns[i].addNull();
        }
      }
    }
    consumer.accept(new Batch(columns, count, weights));
  }
}
