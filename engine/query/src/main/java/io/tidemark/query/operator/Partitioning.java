package io.tidemark.query.operator;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;

/** Tells to which of some parts each row belongs. Safe from any thread. */
interface Partitioning {
  int partCount();

  /**
   * Writes the part of each row to an array.
   *
   * @param scratch a vector that it may fill
   */
  void assign(Batch rows, BytesVector scratch, int[] parts);

  /** Returns whether a part, which has got this share of the rows, is not worth dividing again. */
  boolean hasOneKey(int part, double share);
}
