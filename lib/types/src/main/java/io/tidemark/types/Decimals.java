package io.tidemark.types;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.stream.LongStream;

/** Arithmetic on the unscaled longs of compact numerics, and the limits of all numerics. */
public final class Decimals {
  /** Stands for a result that does not fit a long. The caller then works with BigDecimal. */
  public static final long OVERFLOW = Long.MIN_VALUE;

  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;

  /** The most digits, written out, of a number that an event has or that a view computes with. */
  public static final int MAX_CHEAP_DIGITS = 2000;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10)
          .limit(DecimalVector.MAX_COMPACT_SCALE + 1)
          .toArray();

  private Decimals() {}

  /** Returns ten to a power between 0 and 18. */
  public static long powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the product, or {@link #OVERFLOW}. */
  public static long multiply(long a, long b) {
    long product = a * b;
    return Math.multiplyHigh(a, b) == product >> 63 ? product : OVERFLOW;
  }

  /** Returns the sum, or {@link #OVERFLOW} if it does not fit or an operand is OVERFLOW. */
  public static long add(long a, long b) {
    long sum = a + b;
    return ((a ^ sum) & (b ^ sum)) < 0 || a == OVERFLOW || b == OVERFLOW ? OVERFLOW : sum;
  }

  /** Changes between compact scales, rounding half away from zero, or returns {@link #OVERFLOW}. */
  public static long rescale(long unscaled, int from, int to) {
    if (to >= from) {
      return to == from ? unscaled : multiply(unscaled, POWERS_OF_TEN[to - from]);
    }
    long divisor = POWERS_OF_TEN[from - to];
    long quotient = unscaled / divisor;
    return Math.abs(unscaled % divisor) * 2 >= divisor
        ? quotient + Long.signum(unscaled)
        : quotient;
  }

  /** Rounds one row to the type's declared scale, if it has one, and checks its precision. */
  public static void enforce(SqlType type, DecimalVector vector, int row) {
    if (type.precision() == SqlType.ANY
        || (!vector.isFinite(row) && vector.nonFinite(row) == NonFinite.NAN)) {
      return;
    }
    int scale = Math.max(type.scale(), 0);
    if (vector.scales[row] != DecimalVector.WIDE && scale <= DecimalVector.MAX_COMPACT_SCALE) {
      long unscaled = rescale(vector.unscaled[row], vector.scales[row], scale);
      if (unscaled != OVERFLOW
          && (type.precision() >= POWERS_OF_TEN.length
              || Math.abs(unscaled) < POWERS_OF_TEN[type.precision()])) {
        vector.set(row, unscaled, scale);
        return;
      }
    }
    vector.set(row, rounded(type, vector.getOrStandIn(row)));
  }

  /**
   * Does the same for one value. It looks at the magnitude first, since scaling 9e131000 is slow.
   */
  public static BigDecimal rounded(SqlType type, BigDecimal value) {
    if (type.precision() == SqlType.ANY) {
      return value;
    }
    int scale = Math.max(type.scale(), 0);
    long wholeDigits = (long) value.precision() - value.scale();
    if (value.signum() == 0 || wholeDigits < -scale) {
      return BigDecimal.valueOf(0, scale);
    }
    if (wholeDigits <= type.precision() - scale) {
      BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
      if (rounded.precision() <= type.precision()) {
        return rounded;
      }
    }
    throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
  }

  /**
   * Fails if a text is about to become a numeric without a declared precision, or an array of them,
   * that has more than {@link #MAX_CHEAP_DIGITS}. Eight bytes can stand for 131,000.
   */
  public static void checkCheap(SqlType type, byte[] text, int from, int length) {
    if (!Objects.requireNonNullElse(type.element(), type).equals(SqlType.NUMERIC)) {
      return;
    }
    long digits = 0;
    long exponent = -1;
    for (int at = from; at < from + length; at++) {
      int digit = text[at] - '0';
      if (digit >= 0 && digit <= 9) {
        digits += exponent < 0 ? 1 : 0;
        exponent = exponent < 0 ? exponent : exponent * 10 + digit;
      } else if (text[at] == 'e' || text[at] == 'E') {
        exponent = 0;
      } else if (text[at] == ',') {
        digits = 0;
        exponent = -1;
      }
      if (digits + Math.max(exponent, 0) > MAX_CHEAP_DIGITS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a number in an event or a view has at most %d digits".formatted(MAX_CHEAP_DIGITS));
      }
    }
  }

  /** Returns the value if PostgreSQL's numeric can hold it. */
  public static BigDecimal checked(BigDecimal value) {
    if ((long) value.precision() - value.scale() > MAX_INTEGER_DIGITS
        || value.scale() > MAX_SCALE) {
      throw overflow();
    }
    return value;
  }

  public static SqlException overflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }
}
