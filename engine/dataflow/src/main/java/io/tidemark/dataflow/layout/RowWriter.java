package io.tidemark.dataflow.layout;

import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;

/** Stores changes of a relation's rows. */
public interface RowWriter {
  /**
   * Applies weighted changes, in which an update is the old row's retraction and the new row. The
   * caller has checked that a primary key stays unique.
   */
  void write(Batch changes, ShardWriter state);
}
