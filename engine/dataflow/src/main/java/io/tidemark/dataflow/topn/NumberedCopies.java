package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The output that a {@code row_number()} owes for rows with many copies. Each copy gets a number,
 * so one change may make any amount of output.
 *
 * <p>A key is a row and a place. Its value is by how much more the output's weight has to change
 * from that place on. So a run of places has two keys, and runs that overlap cancel.
 */
final class NumberedCopies {
  /** Copies that add less than this to a row are emitted with it. */
  private static final long MAX_DIRECT_BYTES = 4 << 10;

  private final TableId table;
  private final WeightSums steps = new WeightSums();
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();

  /** Keeps what is owed in an ordered table. */
  NumberedCopies(TableId table) {
    this.table = table;
  }

  static boolean areMany(long copies, int rowBytes) {
    return copies - 1 > MAX_DIRECT_BYTES / (rowBytes + TurnBudget.ROW_OVERHEAD_BYTES);
  }

  /** Owes a row with this sign in the places from {@code first} to before {@code end}. */
  void add(BytesVector rows, int row, long first, long end, int sign) {
    byte[] key = Arrays.copyOf(rows.bytes(row), rows.lengths[row] + Long.BYTES);
    steps.add(inPlace(key, first), 0, key.length, sign);
    steps.add(inPlace(key, end), 0, key.length, -sign);
  }

  /**
   * Tallies what is owed for as long as the budget lasts, and returns whether any is left.
   *
   * @param tallied hears whenever the reader has got some rows
   */
  boolean workOff(TopNReader reader, TurnBudget budget, ShardWriter state, Runnable tallied) {
    store(state);
    for (byte[] after = null; readRun(after, state); ) {
      if (!budget.isLeft()) {
        return true;
      }
      after = keys.bytes(0);
      long weight = Counts.read(values, 0);
      long first = placeOf(after);
      keys.lengths[0] -= Long.BYTES;
      long rowBytes = (long) keys.lengths[0] + TurnBudget.ROW_OVERHEAD_BYTES;
      long end =
          first + Math.min(placeOf(keys.bytes(1)) - first, 1 + WeightSums.BATCH_BYTES / rowBytes);
      for (long place = first; place < end; place++) {
        reader.add(keys, 0, place, weight);
      }
      steps.add(after, 0, after.length, -weight);
      steps.add(inPlace(after.clone(), end), 0, after.length, weight);
      store(state);
      tallied.run();
      budget.pay((end - first) * rowBytes);
    }
    return false;
  }

  /** Reads the two keys of the next run, and returns whether there is one. */
  private boolean readRun(byte @Nullable [] after, ShardWriter state) {
    keys.clear();
    values.clear();
    return state.scan(table, KeyRange.ALL, after, 2, keys, values) > 0;
  }

  private void store(ShardWriter state) {
    if (steps.size() == 0) {
      return;
    }
    keys.clear();
    values.clear();
    for (int step = 0; step < steps.size(); step++) {
      if (steps.weight(step) != 0) {
        keys.addFrom(steps.strings(), step);
      }
    }
    state.get(table, keys, values);
    BytesVector sums = new BytesVector();
    for (int step = 0; step < steps.size(); step++) {
      if (steps.weight(step) != 0) {
        Counts.append(sums, Counts.read(values, sums.size) + steps.weight(step));
      }
    }
    state.put(table, keys, sums);
    steps.clear();
  }

  private static byte[] inPlace(byte[] key, long place) {
    return ByteBuffer.wrap(key).putLong(key.length - Long.BYTES, place).array();
  }

  private static long placeOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }
}
