package io.tidemark.storage;

import io.tidemark.types.BytesVector;

/** Changes one shard in its open epoch. Reads see those changes. */
public interface ShardWriter extends ShardReader {
  /**
   * Sets each key's value in turn; a NULL value deletes the key. It is cheapest right after a
   * {@link #get} of the same keys, and when a key is put only once in an epoch.
   */
  void put(TableId table, BytesVector keys, BytesVector values);
}
