package io.tidemark.types;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Strings of bytes, as slices of one array. Rows may be set in any order. */
public final class BytesVector extends Vector {
  private static final int INITIAL_BYTES = 64;
  private static final int KEPT_BYTES = 64 << 10;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
    BytesVector from = (BytesVector) source;
    for (int i = 0; i < count; i++) {
      starts[size + i] = from.starts[rows[i]];
      lengths[size + i] = from.lengths[rows[i]];
    }
    copySlices(from.data, count);
  }

  /**
   * Gives bytes of their own to so many rows from {@link #size} on, whose starts and lengths the
   * caller has set to slices of another array.
   */
  public void copySlices(byte[] from, int count) {
    long total = 0;
    for (int row = size; row < size + count; row++) {
      total += lengths[row];
    }
    reserveBytes(Math.clamp(total, 0, Integer.MAX_VALUE));
    byte[] to = data;
    int[] theStarts = starts;
    int[] theLengths = lengths;
    int end = used;
    for (int row = size, last = size + count; row < last; row++) {
      int start = theStarts[row];
      int length = theLengths[row];
      // For a short string, arraycopy spends more on its set-up than on the bytes.
      if (length <= Long.BYTES
          && start <= from.length - Long.BYTES
          && end <= to.length - Long.BYTES) {
        WORDS.set(to, end, (long) WORDS.get(from, start));
      } else {
        System.arraycopy(from, start, to, end, length);
      }
      theStarts[row] = end;
      end += length;
    }
    used = end;
  }

  @Override
  boolean copyRange(Vector source, int from, int count) {
    BytesVector strings = (BytesVector) source;
    if (strings.hasNulls) {
      return false;
    }
    System.arraycopy(strings.starts, from, starts, size, count);
    System.arraycopy(strings.lengths, from, lengths, size, count);
    copySlices(strings.data, count);
    return true;
  }
}
