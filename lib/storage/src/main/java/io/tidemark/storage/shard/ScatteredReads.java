package io.tidemark.storage.shard;

import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowMap;
import io.tidemark.storage.table.ScatteredProbes;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * Looks up keys in many shards. One look-up is a chain of about ten cache misses, from the shard's
 * lock to the row, so each link is followed for all keys before the next.
 */
public final class ScatteredReads {
  /** Their shards' writers are kept out meanwhile, for a few microseconds. */
  private static final int KEYS_AT_ONCE = 24;

  /** A longer value is left to a get, whose caller can bound what it takes. */
  private static final int MAX_VALUE_BYTES = 256;

  private ScatteredReads() {}

  /**
   * Gets those keys that need no wait and no disk, each from a reader of its own or from none, and
   * returns which they are. It gives the vector a row for each key, of which the others mean
   * nothing.
   */
  public static boolean[] get(
      @Nullable ShardReader[] readers, TableId table, BytesVector keys, BytesVector values) {
    values.reset(keys.size);
    boolean[] answered = new boolean[keys.size];
    EpochReader[] some = new EpochReader[Math.min(keys.size, KEYS_AT_ONCE)];
    int[] indexes = new int[some.length];
    for (int next = 0; next < keys.size; ) {
      int count = 0;
      for (; next < keys.size && count < KEYS_AT_ONCE; next++) {
        if (readers[next] instanceof EpochReader reader) {
          some[count] = reader;
          indexes[count++] = next;
        }
      }
      get(some, count, table, keys, indexes, values, answered);
    }
    return answered;
  }

  private static void get(
      EpochReader[] readers,
      int count,
      TableId id,
      BytesVector keys,
      int[] indexes,
      BytesVector values,
      boolean[] answered) {
    // Taking a lock waits for all earlier loads, so its own must have been made.
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += readers[i].peek();
    }
    Prefetch.consume(sum);
    long[] tickets = new long[count];
    RowMap[] maps = new RowMap[count];
    EpochReader[] finders = new EpochReader[count];
    try {
      for (int i = 0; i < count; i++) {
        tickets[i] = readers[i].tables.tryBeginRead();
      }
      int found = 0;
      for (int i = 0; i < count; i++) {
        Table table = tickets[i] == 0 ? null : readers[i].findIfInRows(id);
        if (table != null) {
          maps[found] = table.rows;
          finders[found] = readers[i];
          indexes[found++] = indexes[i];
        }
      }
      long[] rows = ScatteredProbes.find(maps, keys, indexes, found);
      for (int i = 0; i < found; i++) {
        rows[i] = finders[i].visible(rows[i]);
      }
      for (int i = 0; i < found; i++) {
        answered[indexes[i]] = trySet(rows[i], values, indexes[i]);
      }
    } finally {
      for (int i = 0; i < count; i++) {
        if (tickets[i] != 0) {
          readers[i].tables.endRead(tickets[i]);
        }
      }
    }
  }

  private static boolean trySet(long row, BytesVector values, int index) {
    if (row == Row.NONE || Row.isDeleted(row)) {
      values.setNull(index);
      return true;
    }
    if (Row.valueLength(row) > MAX_VALUE_BYTES) {
      return false;
    }
    Row.set(Row.value(row), Row.valueLength(row), values, index);
    return true;
  }
}
