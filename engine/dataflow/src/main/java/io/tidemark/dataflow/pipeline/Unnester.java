package io.tidemark.dataflow.pipeline;

import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes the rows of a {@link Rel.Unnest} in batches of a bounded size, for views and queries. */
public final class Unnester {
  private static final int BATCH_ROWS = 1024;
  private static final int BATCH_BYTES = 1 << 20;

  private final int[] arrays;
  private final int[] carried;
  private final boolean outer;
  private final Vector[] columns;
  private final int[] rowOf = new int[BATCH_ROWS];
  private final long[] weights = new long[BATCH_ROWS];
  private Batch input = new Batch(new Vector[0], 0);
  private int row;
  private int position;

  /** Leaves out the input's other columns, unless they are needed. */
  public Unnester(Rel.Unnest plan, BitSet needed) {
    arrays = plan.arrays().stream().mapToInt(Integer::intValue).toArray();
    columns = Batch.vectorsOf(plan.types());
    carried =
        IntStream.range(0, columns.length - 1)
            .filter(column -> needed.get(column) && !plan.arrays().contains(column))
            .toArray();
    outer = plan.outer();
  }

  /** Returns the length of a row's longest array. */
  public int lengthOf(Batch rows, int at) {
    int length = 0;
    for (int array : arrays) {
      length =
          rows.column(array).isNull(at) ? length : Math.max(length, elements(rows, array, at).size);
    }
    return length;
  }

  /** Returns the size of the strings and documents that are repeated with each element of a row. */
  public long carriedBytes(Batch rows, int at) {
    long bytes = 0;
    for (int column : carried) {
      bytes += rows.column(column).variableBytes(at);
    }
    return bytes;
  }

  /** Starts on some rows, which must last until their output is used up. A weight may be 0. */
  public void begin(Batch rows) {
    input = rows;
    row = 0;
    position = 0;
  }

  /** Returns the next rows, valid until the next call, or null if there are no more. */
  public @Nullable Batch next() {
    LongVector positions = (LongVector) columns[columns.length - 1];
    positions.clear();
    for (int array : arrays) {
      columns[array].clear();
    }
    int count = 0;
    for (long bytes = 0; row < input.size() && count < BATCH_ROWS && bytes < BATCH_BYTES; ) {
      int length = lengthOf(input, row);
      if (input.weight(row) == 0 || position >= (outer ? Math.max(1, length) : length)) {
        row++;
        position = 0;
        continue;
      }
      for (int array : arrays) {
        if (input.column(array).isNull(row) || position >= elements(input, array, row).size) {
          columns[array].addNull();
        } else {
          columns[array].addFrom(elements(input, array, row), position);
        }
      }
      positions.add(++position);
      if (length == 0) {
        positions.setNull(count);
      }
      bytes += carriedBytes(input, row);
      weights[count] = input.weight(row);
      rowOf[count++] = row;
    }
    if (count == 0) {
      return null;
    }
    for (int column : carried) {
      columns[column].select(input.column(column), rowOf, count);
    }
    return new Batch(columns, count, input.weights() == null ? null : weights);
  }

  private static Vector elements(Batch rows, int array, int at) {
    return (Vector) ((ObjectVector) rows.column(array)).values[at];
  }
}
