package io.tidemark.dataflow.layout;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;

/** Turns what a shard stores into a relation's rows. */
public interface RowDecoder {
  /**
   * Returns the visible rows among the stored ones, in the same order, valid until the next call. A
   * NULL value, as a get returns for a missing key, yields no row, and neither does a group that
   * fails its HAVING. A relation without a unique key has positive weights for repeated rows.
   *
   * @throws SqlException if a row holds an error; it names the view and the row
   */
  Batch decode(BytesVector keys, BytesVector values);
}
