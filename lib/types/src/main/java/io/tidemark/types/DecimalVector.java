package io.tidemark.types;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Exact numbers. As in PostgreSQL, each value has its own scale. One that fits is a long and a
 * scale; any other has the scale {@link #WIDE} and is a {@link BigDecimal}.
 */
public final class DecimalVector extends Vector {
  public static final byte WIDE = -1;
  public static final int MAX_COMPACT_SCALE = 18;

  /** A BigDecimal, its BigInteger and that one's array. */
  private static final long WIDE_OBJECT_BYTES = 64;

  /** About how much memory the wide values take that were set since the vector was cleared. */
  public long wideBytes;

  /** Passing this many fails with a {@link SqlException}. */
  public long maxWideBytes = Long.MAX_VALUE;

  public long[] unscaled = new long[INITIAL_CAPACITY];
  public byte[] scales = new byte[INITIAL_CAPACITY];
  private BigDecimal[] wide = new BigDecimal[0];

  public void add(long unscaledValue, int scale) {
    set(nextRow(), unscaledValue, scale);
  }

  public void add(BigDecimal value) {
    set(nextRow(), value);
  }

  /** Sets a value whose scale lies between 0 and {@link #MAX_COMPACT_SCALE}. */
  public void set(int row, long unscaledValue, int scale) {
    unscaled[row] = unscaledValue;
    scales[row] = (byte) scale;
  }

  public void set(int row, BigDecimal value) {
    BigDecimal plain =
        (value.scale() < 0 && value.scale() != NonFinite.SCALE) ? value.setScale(0) : value;
    BigInteger digits = plain.unscaledValue();
    if (plain.scale() >= 0
        && plain.scale() <= MAX_COMPACT_SCALE
        && digits.bitLength() < Long.SIZE) {
      set(row, digits.longValue(), plain.scale());
      return;
    }
    if (wide.length <= row) {
      wide = Arrays.copyOf(wide, unscaled.length);
    }
    wideBytes += bytesOf(plain);
    if (wideBytes > maxWideBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the numbers of one batch of rows take more than %d MB".formatted(maxWideBytes >> 20));
    }
    wide[row] = plain;
    scales[row] = WIDE;
  }

  /** Returns about how much memory a wide value takes. */
  public static long bytesOf(BigDecimal value) {
    return WIDE_OBJECT_BYTES + value.unscaledValue().bitLength() / Byte.SIZE;
  }

  @Override
  public void clear() {
    super.clear();
    wideBytes = 0;
  }

  /** Returns a number, and fails for NaN and the infinities. */
  public BigDecimal get(int row) {
    if (!isFinite(row)) {
      throw SqlException.unsupported("this use of the numeric " + nonFinite(row));
    }
    return getOrStandIn(row);
  }

  /** Returns whether no row in a range has the scale {@link #WIDE}, which a NULL may have too. */
  public boolean isCompact(int from, int to) {
    int bits = 0;
    for (int row = from; row < to; row++) {
      bits |= scales[row];
    }
    return bits >= 0;
  }

  public boolean isFinite(int row) {
    return scales[row] != WIDE || wide[row].scale() != NonFinite.SCALE;
  }

  /** Returns a value that is not finite. */
  public NonFinite nonFinite(int row) {
    return NonFinite.of(wide[row]);
  }

  /** Returns any value, for comparing or keeping it. */
  public BigDecimal getOrStandIn(int row) {
    return scales[row] == WIDE ? wide[row] : BigDecimal.valueOf(unscaled[row], scales[row]);
  }

  @Override
  void grow(int capacity) {
    unscaled = Arrays.copyOf(unscaled, capacity);
    scales = Arrays.copyOf(scales, capacity);
  }

  @Override
  void copyValue(int row, Vector source, int sourceRow) {
    DecimalVector from = (DecimalVector) source;
    if (from.scales[sourceRow] == WIDE) {
      set(row, from.wide[sourceRow]);
    } else {
      set(row, from.unscaled[sourceRow], from.scales[sourceRow]);
    }
  }

  @Override
  void gatherValues(Vector source, int[] rows, int count) {
    DecimalVector from = (DecimalVector) source;
    for (int i = 0; i < count; i++) {
      unscaled[size + i] = from.unscaled[rows[i]];
      scales[size + i] = from.scales[rows[i]];
    }
    for (int i = 0; from.wide.length > 0 && i < count; i++) {
      copyValue(size + i, source, rows[i]);
    }
  }

  @Override
  boolean copyRange(Vector source, int from, int count) {
    DecimalVector numbers = (DecimalVector) source;
    if (!numbers.isCompact(from, from + count)) {
      return false;
    }
    System.arraycopy(numbers.unscaled, from, unscaled, size, count);
    System.arraycopy(numbers.scales, from, scales, size, count);
    return true;
  }
}
