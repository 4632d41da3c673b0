package io.tidemark.storage;

import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.BytesVector;
import java.util.function.Consumer;

/** Changes one shard in its open epoch. Reads see those changes. */
public interface ShardWriter extends ShardReader {
  /**
   * Sets each key's value in turn; a NULL value deletes the key. It is cheapest right after a
   * {@link #get} of the same keys, and when a key is put only once in an epoch.
   */
  void put(TableId table, BytesVector keys, BytesVector values);

  /**
   * As {@link #put}, for long values that are mostly the old ones with bytes inserted or removed.
   * The delta then has little more than those bytes.
   */
  default void putSpliced(TableId table, BytesVector keys, BytesVector values) {
    put(table, keys, values);
  }

  /**
   * Has some work change a table's values in place, during which it must not use this writer.
   * Returns false, without running it, if the table cannot be edited, as when it is partly on disk.
   */
  default boolean edit(TableId table, ValueEditor.Format format, Consumer<ValueEditor> work) {
    return false;
  }

  /** Opens the memory that this replica keeps beside a table. The caller must close it. */
  LeaderMemory openLeaderMemory(TableId table);
}
