package io.tidemark.types;

import java.util.Arrays;
import java.util.UUID;

/**
 * A growable column of values, made to be filled, read, cleared and filled again. Its arrays are
 * public so that row loops stay plain; they may be longer than {@link #size}, and any call that
 * adds rows may replace them.
 */
public abstract sealed class Vector
    permits LongVector, DoubleVector, DecimalVector, BytesVector, ObjectVector {
  static final int INITIAL_CAPACITY = 8;

  /** About what a row takes in the arrays of any vector. */
  public static final long ROW_BYTES = 9;

  /**
   * Which rows are NULL. All false while {@link #hasNulls} is false. A NULL's value is arbitrary.
   */
  public boolean[] nulls = new boolean[INITIAL_CAPACITY];

  /** False promises that no row is NULL. */
  public boolean hasNulls;

  public int size;

  /** Returns an empty vector that holds values of the type. */
  public static Vector of(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          new LongVector();
      case REAL, DOUBLE -> new DoubleVector();
      case NUMERIC -> new DecimalVector();
      case TEXT, VARCHAR, BYTEA, UUID, UNKNOWN, JSON -> new BytesVector();
      case INTERVAL, ARRAY, JSONB -> new ObjectVector();
    };
  }

  public final boolean isNull(int row) {
    return nulls[row];
  }

  /** Returns about how many bytes a string, an array or a document takes. Others take none. */
  public final long variableBytes(int row) {
    if (this instanceof BytesVector strings && !nulls[row]) {
      return strings.lengths[row];
    }
    return this instanceof ObjectVector objects && !nulls[row]
        ? ObjectVector.bytesOf(objects.values[row])
        : 0;
  }

  /** Returns the same, and counts long numerics too. */
  public final long memoryBytes(int row) {
    if (nulls[row]) {
      return 0;
    }
    return switch (this) {
      case DecimalVector numbers when numbers.scales[row] == DecimalVector.WIDE ->
          DecimalVector.bytesOf(numbers.getOrStandIn(row));
      case ObjectVector objects -> ObjectVector.memoryOf(objects.values[row]);
      default -> variableBytes(row);
    };
  }

  public final void setNull(int row) {
    nulls[row] = true;
    hasNulls = true;
  }

  public final void addNull() {
    setNull(nextRow());
  }

  /** Removes all rows and keeps the memory. */
  public void clear() {
    if (hasNulls) {
      Arrays.fill(nulls, 0, size, false);
      hasNulls = false;
    }
    size = 0;
  }

  /** Clears the vector and gives it this many rows, none NULL, for the caller to overwrite. */
  public final void reset(int rows) {
    clear();
    reserve(rows);
    size = rows;
  }

  /** Makes room for this many rows in all. */
  public final void reserve(int rows) {
    if (rows > nulls.length) {
      int capacity = Math.max(rows, nulls.length * 2);
      QueryVectors.admit(this, ROW_BYTES * nulls.length, ROW_BYTES * capacity);
      nulls = Arrays.copyOf(nulls, capacity);
      grow(capacity);
    }
  }

  /** Appends a copy of one row of a vector of the same class. */
  public final void addFrom(Vector source, int row) {
    if (source.nulls[row]) {
      addNull();
    } else {
      copyValue(nextRow(), source, row);
    }
  }

  /** Appends copies of a range of the rows of a vector of the same class. */
  public final void addRange(Vector source, int from, int to) {
    int count = to - from;
    reserve(size + count);
    if (!copyRange(source, from, count)) {
      for (int row = from; row < to; row++) {
        addFrom(source, row);
      }
      return;
    }
    for (int i = 0; source.hasNulls && i < count; i++) {
      nulls[size + i] = source.nulls[from + i];
      hasNulls |= source.nulls[from + i];
    }
    size += count;
  }

  /** Appends copies of the rows {@code rows[0..count)} of a vector of the same class. */
  public final void gather(Vector source, int[] rows, int count) {
    reserve(size + count);
    if (!source.hasNulls) {
      gatherValues(source, rows, count);
      size += count;
    } else if (this instanceof LongVector || this instanceof DoubleVector) {
      // What their NULLs hold is harmless to copy, and NULLs come at random.
      gatherValues(source, rows, count);
      gatherNulls(source.nulls, rows, count);
      size += count;
    } else {
      for (int i = 0; i < count; i++) {
        addFrom(source, rows[i]);
      }
    }
  }

  private void gatherNulls(boolean[] from, int[] rows, int count) {
    boolean any = false;
    for (int i = 0; i < count; i++) {
      nulls[size + i] = from[rows[i]];
      any |= from[rows[i]];
    }
    hasNulls |= any;
  }

  /**
   * Becomes the rows {@code rows[0..count)} of a vector of the same class. It may share that one's
   * memory, so it lasts only as long, and must be given no other values from then on.
   */
  public void select(Vector source, int[] rows, int count) {
    clear();
    gather(source, rows, count);
  }

  /** Overwrites a row that is not NULL with one row of a vector of the same class. */
  public final void setFrom(int row, Vector source, int sourceRow) {
    if (source.nulls[sourceRow]) {
      setNull(row);
    } else {
      copyValue(row, source, sourceRow);
    }
  }

  final int nextRow() {
    reserve(size + 1);
    return size++;
  }

  abstract void grow(int capacity);

  /** Writes values from {@link #size} on if it has a quick way to, and returns whether it had. */
  boolean copyRange(Vector source, int from, int count) {
    return false;
  }

  abstract void copyValue(int row, Vector source, int sourceRow);

  /**
   * Writes the values from {@link #size} on. Each class has its own loop to keep it monomorphic.
   */
  abstract void gatherValues(Vector source, int[] rows, int count);
}
