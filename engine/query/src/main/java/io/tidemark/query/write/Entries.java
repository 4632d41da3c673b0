package io.tidemark.query.write;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/** One table of a shard, read and written an entry at a time. */
record Entries(ShardWriter shard, TableId table) {
  byte @Nullable [] get(byte[] key) {
    BytesVector value = new BytesVector();
    shard.get(table, single(key), value);
    return value.isNull(0) ? null : value.bytes(0);
  }

  /** Sets an entry, or with null deletes it. */
  void put(byte[] key, byte @Nullable [] value) {
    shard.put(table, single(key), single(value));
  }

  private static BytesVector single(byte @Nullable [] bytes) {
    BytesVector vector = new BytesVector();
    if (bytes == null) {
      vector.addNull();
    } else {
      vector.add(bytes);
    }
    return vector;
  }
}
