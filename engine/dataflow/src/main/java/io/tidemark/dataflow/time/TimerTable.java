package io.tidemark.dataflow.time;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** A shard's future changes, in an ordered table whose keys start with a time. */
public abstract sealed class TimerTable permits RowTimerTable, ChunkTimerTable {
  final TableId table;
  final BytesVector keys = new BytesVector();
  final BytesVector values = new BytesVector();

  /** Sorts before all times. Its value says how far the entries have been taken. */
  final BytesVector progressKey = new BytesVector();

  TimerTable(TableId table) {
    this.table = table;
    progressKey.add(new byte[1]);
  }

  /** Adds changes that are due after now. */
  public abstract void add(
      TimedChanges changes, BytesVector rows, long nowMicros, ShardWriter state);

  /**
   * Removes the changes that are due, and hands them over in batches of rows and their counts. If a
   * batch is answered with false, it may leave the rest for later.
   *
   * @return 1 if it has fallen behind by that, -1 if it has caught up, and otherwise 0
   */
  public abstract int takeDue(
      long nowMicros, ShardWriter state, BiPredicate<BytesVector, BytesVector> due);

  /** Returns the time as of which a row that comes after {@link #takeDue} must be scheduled. */
  public long clockOf(BytesVector rows, int row, long nowMicros) {
    return nowMicros;
  }

  /**
   * Fills the keys and values with the entries after a key, which may be empty, and up to a time,
   * until a page is answered with false.
   */
  final boolean forEachPage(
      byte[] lastTaken, long nowMicros, int pageSize, ShardWriter state, BooleanSupplier page) {
    byte[] end = new byte[Varints.MAX_BYTES];
    KeyRange range =
        new KeyRange(new byte[] {1}, Arrays.copyOf(end, Varints.write(end, 0, nowMicros + 1)));
    byte[] after = lastTaken.length == 0 ? null : lastTaken;
    do {
      boolean more = state.scanPage(table, range, after, pageSize, keys, values);
      int count = keys.size;
      after = more ? keys.bytes(count - 1) : null;
      if (count > 0 && !page.getAsBoolean() && after != null) {
        return false;
      }
    } while (after != null);
    return true;
  }
}
