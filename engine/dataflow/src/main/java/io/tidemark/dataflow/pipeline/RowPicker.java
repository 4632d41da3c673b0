package io.tidemark.dataflow.pipeline;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.BitSet;
import java.util.List;

/** Picks some rows of a batch, for as long as that lasts, leaving out the columns nobody needs. */
public final class RowPicker {
  private final Vector[] columns;
  private final int[] needed;
  private long[] weights = {};

  public RowPicker(List<SqlType> types, BitSet needed) {
    columns = Batch.vectorsOf(types);
    this.needed = needed.stream().toArray();
  }

  public Batch pick(Batch from, int[] rows, int count) {
    for (int column : needed) {
      columns[column].select(from.column(column), rows, count);
    }
    if (from.weights() == null) {
      return new Batch(columns, count);
    }
    weights = Scratch.atLeast(weights, count);
    for (int i = 0; i < count; i++) {
      weights[i] = from.weight(rows[i]);
    }
    return new Batch(columns, count, weights);
  }
}
