package io.tidemark.types;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.LongStream;

/** Arithmetic on the unscaled longs of compact numerics, and the limits of all numerics. */
public final class Decimals {
  /** Stands for a result that does not fit a long. The caller then works with BigDecimal. */
  public static final long OVERFLOW = Long.MIN_VALUE;

  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;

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
    if (type.precision() == SqlType.ANY) {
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
    BigDecimal rounded = vector.get(row).setScale(scale, RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
    }
    vector.set(row, rounded);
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
