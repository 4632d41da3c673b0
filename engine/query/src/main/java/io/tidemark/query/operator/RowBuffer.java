package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Rows with their weights, copied from batches of one shape. */
public final class RowBuffer {
  private static final int FIXED_VALUE_BYTES = 10;
  private static final int OBJECT_VALUE_BYTES = 128;

  private final Vector[] columns;
  private final int[] needed;
  private final int[] strings;
  private long[] weights = new long[0];
  private boolean weighted;
  private int size;

  public RowBuffer(Shape shape) {
    columns = Batch.vectorsOf(shape.types());
    needed = new int[shape.needed().cardinality()];
    int[] texts = new int[needed.length];
    int textCount = 0;
    for (int i = 0, column = -1; i < needed.length; i++) {
      column = shape.needed().nextSetBit(column + 1);
      needed[i] = column;
      if (columns[column] instanceof BytesVector || columns[column] instanceof ObjectVector) {
        texts[textCount++] = column;
      }
    }
    strings = Arrays.copyOf(texts, textCount);
  }

  public int size() {
    return size;
  }

  public Vector[] columns() {
    return columns;
  }

  /** Returns the rows, valid until they change. */
  public Batch batch() {
    return new Batch(columns, size, weighted ? weights : null);
  }

  public void clear() {
    for (int column : needed) {
      columns[column].clear();
    }
    weighted = false;
    size = 0;
  }

  /** Makes room for this many rows in all. */
  void reserve(int rows) {
    for (int column : needed) {
      columns[column].reserve(rows);
    }
  }

  public void addAll(Batch source) {
    addRange(source, 0, source.size());
  }

  public void addRange(Batch source, int from, int to) {
    for (int column : needed) {
      columns[column].addRange(source.column(column), from, to);
    }
    for (int row = from; (weighted || source.weights() != null) && row < to; row++) {
      setWeight(size + row - from, source.weight(row));
    }
    size += to - from;
  }

  /** Appends the rows {@code rows[0..count)}. */
  public void gather(Batch source, int[] rows, int count) {
    for (int column : needed) {
      columns[column].gather(source.column(column), rows, count);
    }
    for (int i = 0; (weighted || source.weights() != null) && i < count; i++) {
      setWeight(size + i, source.weight(rows[i]));
    }
    size += count;
  }

  /** Appends one row with another weight. */
  public void add(Batch source, int row, long weight) {
    for (int column : needed) {
      columns[column].addFrom(source.column(column), row);
    }
    if (weighted || weight != 1) {
      setWeight(size, weight);
    }
    size++;
  }

  /** As {@link #gather}, where a negative row stands for one of NULLs. */
  void gatherOrNull(Batch source, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      if (rows[i] >= 0) {
        add(source, rows[i], source.weight(rows[i]));
        continue;
      }
      for (int column : needed) {
        columns[column].addNull();
      }
      if (weighted) {
        setWeight(size, 1);
      }
      size++;
    }
  }

  /** Makes the contents this many rows of NULLs. */
  void fillWithNulls(int count) {
    clear();
    for (int column : needed) {
      for (int i = 0; i < count; i++) {
        columns[column].addNull();
      }
    }
    size = count;
  }

  /** Returns how many bytes of strings a copy of another batch's row would add. */
  long stringBytes(Batch source, int row) {
    long bytes = 0;
    for (int column : strings) {
      bytes += source.column(column).variableBytes(row);
    }
    return bytes;
  }

  /**
   * Returns how many of some rows of another batch make one batch here, which is at least one.
   *
   * @param rowAt gives the rows in their order
   */
  int fitting(Batch source, IntUnaryOperator rowAt, int count) {
    int most = Math.min(count, RowSource.BATCH_ROWS);
    int taken = strings.length == 0 ? most : 0;
    for (long bytes = 0; taken < most && bytes < RowSource.BATCH_BYTES; taken++) {
      bytes += stringBytes(source, rowAt.applyAsInt(taken));
    }
    return taken;
  }

  /** Returns about how much memory a row takes without its strings. */
  static long fixedBytes(Shape shape) {
    return Long.BYTES + (long) FIXED_VALUE_BYTES * shape.needed().cardinality();
  }

  /** Returns about how much memory a buffer takes without rows. */
  static long emptyBytes(Shape shape) {
    return (long) OBJECT_VALUE_BYTES * (1 + shape.types().size());
  }

  /** Returns about how much memory the rows take. */
  public long sizeBytes() {
    return sizeBytes(columns, size);
  }

  /** Returns the same for other rows of this shape. */
  long sizeBytes(Vector[] vectors, int rows) {
    long bytes = (long) rows * Long.BYTES;
    for (int column : needed) {
      bytes += (long) rows * FIXED_VALUE_BYTES;
      if (vectors[column] instanceof BytesVector text) {
        bytes += text.used;
      } else if (vectors[column] instanceof DecimalVector numbers) {
        bytes += numbers.wideBytes;
      } else if (vectors[column] instanceof ObjectVector objects) {
        bytes += Math.max((long) rows * OBJECT_VALUE_BYTES, objects.heldBytes);
      }
    }
    return bytes;
  }

  private void setWeight(int row, long weight) {
    weights = Scratch.atLeast(weights, row + 1);
    if (!weighted) {
      Arrays.fill(weights, 0, row, 1);
      weighted = true;
    }
    weights[row] = weight;
  }
}
