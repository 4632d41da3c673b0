package io.tidemark.dataflow.layout;

import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;

/** Makes stored keys, or prefixes of them, from values. */
public interface KeyEncoder {
  /**
   * Replaces the contents of {@code keys} with one key for each row.
   *
   * @param columns one vector for each key column, in the key's order and of that column's type
   * @return each row's shard, or the first of those that {@link StoredLayout#spreadOf} counts;
   *     valid until the next call
   */
  int[] encode(Vector[] columns, int rowCount, BytesVector keys);
}
