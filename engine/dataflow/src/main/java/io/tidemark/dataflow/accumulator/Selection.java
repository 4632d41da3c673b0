package io.tidemark.dataflow.accumulator;

import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some rows of a batch, and the group and weight of every row. */
public final class Selection {
  /** The selected rows are {@code rows[0..count)}. */
  int[] rows = {};

  int count;
  int[] groups = {};
  long[] weights = {};

  /** False promises that all weights are 1. */
  boolean weighted;

  private int[] allRows = {};
  private int[] someRows = {};
  private long[] ones = {};
  private int batchSize;

  /** Starts on a batch, with all its rows selected. */
  public void reset(int size, int[] rowGroups, long @Nullable [] rowWeights) {
    if (allRows.length < size) {
      allRows = IntStream.range(0, 2 * size).toArray();
      someRows = new int[allRows.length];
      ones = new long[allRows.length];
      Arrays.fill(ones, 1);
    }
    batchSize = size;
    groups = rowGroups;
    weighted = rowWeights != null;
    weights = rowWeights == null ? ones : rowWeights;
    selectAll();
  }

  public void selectAll() {
    rows = allRows;
    count = batchSize;
  }

  /** Keeps the rows in which a column is not NULL. */
  public void keepPresent(Vector column) {
    if (column.hasNulls) {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        someRows[kept] = row;
        kept += column.nulls[row] ? 0 : 1;
      }
      narrowTo(kept);
    }
  }

  /** Keeps the rows in which a boolean column is true. */
  public void keepTrue(LongVector condition) {
    keepPresent(condition);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      someRows[kept] = row;
      kept += (int) condition.values[row];
    }
    narrowTo(kept);
  }

  /**
   * Keeps the rows that a loop does not take. Given a place among the selected rows, it takes them
   * from there on, and returns the place of the first that it cannot.
   */
  void keepLeftBy(IntUnaryOperator loop) {
    int kept = 0;
    for (int i = loop.applyAsInt(0); i < count; i = loop.applyAsInt(i + 1)) {
      someRows[kept++] = rows[i];
    }
    narrowTo(kept);
  }

  /** Tells whether each row's place among the selected ones is its number. */
  boolean hasAll() {
    return count == batchSize;
  }

  public int size() {
    return count;
  }

  public int row(int index) {
    return rows[index];
  }

  private void narrowTo(int kept) {
    rows = someRows;
    count = kept;
  }
}
