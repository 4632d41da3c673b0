package io.tidemark.types;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Strings of bytes, as slices of one array. Rows may be set in any order. */
public final class BytesVector extends Vector {
  private static final int INITIAL_BYTES = 64;
  private static final int KEPT_BYTES = 64 << 10;

  public byte[] data = new byte[INITIAL_BYTES];

  /** How much of {@link #data} is taken. */
  public int used;

  /** Growing past this many bytes fails with a {@link SqlException}. */
  public int maxBytes = Integer.MAX_VALUE;

  public int[] starts = new int[INITIAL_CAPACITY];
  public int[] lengths = new int[INITIAL_CAPACITY];

  public void add(byte[] bytes, int offset, int length) {
    set(nextRow(), bytes, offset, length);
  }

  public void add(byte[] bytes) {
    add(bytes, 0, bytes.length);
  }

  public void add(String text) {
    add(text.getBytes(StandardCharsets.UTF_8));
  }

  public void set(int row, byte[] bytes, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(bytes, offset, data, used, length);
    take(row, length);
  }

  /**
   * Makes room for the caller to write this many bytes into {@link #data} from {@link #used} on.
   */
  public void reserveBytes(int count) {
    if (count > data.length - used) {
      if (count > maxBytes - used) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the strings of one batch of rows take more than %d MB".formatted(maxBytes >> 20));
      }
      int length = HeapGuard.grownLength(data.length, Math.addExact(used, count));
      QueryVectors.admit(this, data.length, length);
      data = HeapGuard.allocate(length, () -> Arrays.copyOf(data, length));
    }
  }

  /** Adds bytes to so many that are being written from {@link #used} on, and returns the sum. */
  public int append(int written, byte[] bytes, int offset, int length) {
    reserveBytes(written + length);
    System.arraycopy(bytes, offset, data, used + written, length);
    return written + length;
  }

  /** Clears the vector, and lets go of its bytes if one long value has made them many. */
  public void clearAndShrink() {
    clear();
    data = data.length > KEPT_BYTES ? new byte[INITIAL_BYTES] : data;
  }

  /** Makes the bytes that the caller wrote from {@link #used} on the value of the row. */
  public void take(int row, int length) {
    starts[row] = used;
    lengths[row] = length;
    used += length;
  }

  /** Makes the bytes that the caller wrote from {@link #used} on a new row. */
  public void addWritten(int length) {
    take(nextRow(), length);
  }

  public byte[] bytes(int row) {
    return Arrays.copyOfRange(data, starts[row], starts[row] + lengths[row]);
  }

  public String text(int row) {
    return new String(data, starts[row], lengths[row], StandardCharsets.UTF_8);
  }

  @Override
  public void clear() {
    super.clear();
    used = 0;
  }

  @Override
  public void select(Vector source, int[] rows, int count) {
    BytesVector from = (BytesVector) source;
    reset(count);
    data = from.data;
    used = from.used;
    for (int i = 0; i < count; i++) {
      starts[i] = from.starts[rows[i]];
      lengths[i] = from.lengths[rows[i]];
    }
    for (int i = 0; from.hasNulls && i < count; i++) {
      nulls[i] = from.nulls[rows[i]];
    }
    hasNulls = from.hasNulls;
  }

  @Override
  void grow(int capacity) {
    starts = Arrays.copyOf(starts, capacity);
    lengths = Arrays.copyOf(lengths, capacity);
  }

  @Override
  void copyValue(int row, Vector source, int sourceRow) {
    BytesVector from = (BytesVector) source;
    set(row, from.data, from.starts[sourceRow], from.lengths[sourceRow]);
  }

  @Override
  void gatherValues(Vector source, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      copyValue(size + i, source, rows[i]);
    }
  }

  /** Copies strings that lie end to end. */
  @Override
  boolean copyRange(Vector source, int from, int count) {
    BytesVector strings = (BytesVector) source;
    if (count == 0 || strings.hasNulls) {
      return false;
    }
    int first = strings.starts[from];
    int end = first;
    for (int row = from; row < from + count; row++) {
      if (strings.starts[row] != end) {
        return false;
      }
      end += strings.lengths[row];
    }
    reserveBytes(end - first);
    System.arraycopy(strings.data, first, data, used, end - first);
    System.arraycopy(strings.lengths, from, lengths, size, count);
    for (int i = 0; i < count; i++) {
      starts[size + i] = strings.starts[from + i] + used - first;
    }
    used += end - first;
    return true;
  }
}
