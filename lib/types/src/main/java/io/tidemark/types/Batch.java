package io.tidemark.types;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of rows as columns. Whoever passes a batch to a method keeps owning its vectors and may
 * fill them again once the method returns.
 *
 * @param weights how often each row is added (positive) or retracted (negative); null if all are 1
 */
public record Batch(Vector[] columns, int size, long @Nullable [] weights) {
  public Batch(Vector[] columns, int size) {
    this(columns, size, null);
  }

  /** Returns one empty vector for each type. */
  public static Vector[] vectorsOf(List<SqlType> types) {
    Vector[] vectors = new Vector[types.size()];
    Arrays.setAll(vectors, i -> Vector.of(types.get(i)));
    return vectors;
  }

  public Vector column(int index) {
    return columns[index];
  }

  /** Returns the same rows, each as many times more often as a column of longs says. */
  public Batch repeated(int timesColumn) {
    long[] products = new long[size];
    Arrays.setAll(
        products,
        row -> Math.multiplyExact(weight(row), ((LongVector) columns[timesColumn]).values[row]));
    return new Batch(columns, size, products);
  }

  /** Returns the same rows with one more column. */
  public Batch with(Vector last) {
    Vector[] wider = Arrays.copyOf(columns, columns.length + 1);
    wider[columns.length] = last;
    return new Batch(wider, size, weights);
  }

  public long weight(int row) {
    return weights == null ? 1 : weights[row];
  }
}
