package io.tidemark.dataflow.time;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiPredicate;

/**
 * Has a key for each time and row, so that retracting a row frees its entries at once.
 *
 * <p>One more key holds whether entries are overdue, and an entry that has been taken. Scans start
 * there, since deleted keys stay in their way for a while. If entries are overdue it is the last
 * that was taken, and the table's own clock stands there, so that a retraction finds its row just
 * as the output has it.
 */
public final class RowTimerTable extends TimerTable {
  private static final int PAGE_ROWS = 1024;

  /** A scan steps over this many deleted keys faster than its start can be stored. */
  private static final int MIN_SKIPPED_ROWS = 16;

  private final KeyTable distinct = new KeyTable();
  private final BytesVector scratch = new BytesVector();
  private int[] numbers = {};
  private long[] sums = {};
  private byte[] lastTaken = {};
  private long takenRows;
  private boolean isBehind;

  public RowTimerTable(TableId table) {
    super(table);
  }

  @Override
  public void add(TimedChanges changes, BytesVector rows, long nowMicros, ShardWriter state) {
    keys.clear();
    for (int i = 0; i < changes.size; i++) {
      int row = changes.rows[i];
      keys.reserveBytes(Varints.MAX_BYTES + rows.lengths[row]);
      int at = Varints.write(keys.data, keys.used, changes.times[i]);
      System.arraycopy(rows.data, rows.starts[row], keys.data, at, rows.lengths[row]);
      keys.addWritten(at + rows.lengths[row] - keys.used);
    }
    numbers = Scratch.atLeast(numbers, keys.size);
    distinct.clear();
    distinct.intern(keys, numbers);
    scratch.clear();
    state.get(table, distinct.keys(), scratch);
    sums = Scratch.atLeast(sums, distinct.size());
    for (int number = 0; number < distinct.size(); number++) {
      sums[number] = Counts.read(scratch, number);
    }
    for (int i = 0; i < changes.size; i++) {
      sums[numbers[i]] = Math.addExact(sums[numbers[i]], changes.weights[i]);
    }
    values.clear();
    for (int number = 0; number < distinct.size(); number++) {
      Counts.append(values, sums[number]);
    }
    state.put(table, distinct.keys(), values);
  }

  @Override
  public int takeDue(long nowMicros, ShardWriter state, BiPredicate<BytesVector, BytesVector> due) {
    scratch.clear();
    state.get(table, progressKey, scratch);
    byte[] before = scratch.isNull(0) ? new byte[1] : scratch.bytes(0);
    lastTaken = Arrays.copyOfRange(before, 1, before.length);
    takenRows = 0;
    isBehind = !forEachPage(lastTaken, nowMicros, PAGE_ROWS, state, () -> takePage(state, due));
    if (isBehind || before[0] != 0 || takenRows >= MIN_SKIPPED_ROWS) {
      scratch.clear();
      scratch.add(
          ByteBuffer.allocate(1 + lastTaken.length)
              .put((byte) (isBehind ? 1 : 0))
              .put(lastTaken)
              .array());
      state.put(table, progressKey, scratch);
    }
    return (isBehind ? 1 : 0) - before[0];
  }

  private boolean takePage(ShardWriter state, BiPredicate<BytesVector, BytesVector> due) {
    scratch.clear();
    for (int row = 0; row < keys.size; row++) {
      int start = Varints.skip(keys.data, keys.starts[row]);
      scratch.add(keys.data, start, keys.starts[row] + keys.lengths[row] - start);
    }
    lastTaken = keys.bytes(keys.size - 1);
    takenRows += keys.size;
    boolean goesOn = due.test(scratch, values);
    for (int row = 0; row < keys.size; row++) {
      values.setNull(row);
    }
    state.put(table, keys, values);
    return goesOn;
  }

  @Override
  public long clockOf(BytesVector rows, int row, long nowMicros) {
    if (!isBehind) {
      return nowMicros;
    }
    int start = rows.starts[row];
    int order =
        Arrays.compareUnsigned(
            rows.data,
            start,
            start + rows.lengths[row],
            lastTaken,
            Varints.skip(lastTaken, 0),
            lastTaken.length);
    return Varints.read(lastTaken, 0) - (order <= 0 ? 0 : 1);
  }
}
