package io.tidemark.storage.shard;

import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.storage.table.RowMap;
import io.tidemark.storage.table.ScatteredProbes;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * Prepares for look-ups in many shards. One look-up is a chain of about ten cache misses, from the
 * shard's lock to the row, so each link is followed for all keys before the next.
 */
public final class ScatteredReads {
  /** Their shards' writers are kept out meanwhile, for a few microseconds. */
  private static final int KEYS_AT_ONCE = 24;

  private ScatteredReads() {}

  /**
   * Makes the coming gets of some keys cheaper, each of which is for a reader of its own, or for
   * none. It waits for nothing and changes nothing.
   */
  public static void prefetch(@Nullable ShardReader[] readers, TableId table, BytesVector keys) {
    Tables[] shards = new Tables[KEYS_AT_ONCE];
    int[] indexes = new int[KEYS_AT_ONCE];
    for (int next = 0; next < keys.size; ) {
      int count = 0;
      for (; next < keys.size && count < KEYS_AT_ONCE; next++) {
        if (readers[next] instanceof EpochReader reader) {
          shards[count] = reader.tables;
          indexes[count++] = next;
        }
      }
      prefetch(shards, count, table, keys, indexes);
    }
  }

  private static void prefetch(
      Tables[] shards, int count, TableId id, BytesVector keys, int[] indexes) {
    // Taking a lock waits for all earlier loads, so its own must have been made.
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += shards[i].peek();
    }
    Prefetch.consume(sum);
    long[] tickets = new long[count];
    RowMap[] maps = new RowMap[count];
    try {
      for (int i = 0; i < count; i++) {
        tickets[i] = shards[i].tryBeginRead();
      }
      int found = 0;
      for (int i = 0; i < count; i++) {
        Table table = tickets[i] == 0 ? null : shards[i].find(id);
        if (table != null) {
          maps[found] = table.rows;
          indexes[found++] = indexes[i];
        }
      }
      ScatteredProbes.prefetch(maps, keys, indexes, found);
    } finally {
      for (int i = 0; i < count; i++) {
        if (tickets[i] != 0) {
          shards[i].endRead(tickets[i]);
        }
      }
    }
  }
}
