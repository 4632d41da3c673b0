package io.tidemark.types.codec;

import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.NonFinite;
import io.tidemark.types.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * Numerics in keys: the floor, then the fraction that remains in pairs of digits. A pair {@code d}
 * is the byte {@code 2d + 1}, or {@code 2d} if it is the last. A floor beyond a long is a marker,
 * its signed length and its two's complement bytes.
 */
final class NumericKeys {
  private static final byte HUGE_NEGATIVE = 0x01;
  private static final byte HUGE_POSITIVE = (byte) 0xfe;
  private static final int MAX_COMPACT_PAIRS = DecimalVector.MAX_COMPACT_SCALE / 2;

  private static final int MAX_QUICK_SCALE = 8;

  /** A length that no floor has. Multiples of it, with nothing after them, are not finite. */
  private static final int ENDLESS = 1 << 20;

  private NumericKeys() {}

  static int maxBytes(DecimalVector vector, int row) {
    if (vector.scales[row] != DecimalVector.WIDE || !vector.isFinite(row)) {
      return Varints.MAX_BYTES + MAX_COMPACT_PAIRS;
    }
    BigDecimal value = vector.get(row);
    return 2 * Varints.MAX_BYTES + value.precision() + value.scale();
  }

  static int write(DecimalVector vector, int row, byte[] data, int at) {
    int digits = vector.scales[row];
    if (!vector.isFinite(row)) {
      data[at] = vector.nonFinite(row).digit() < 0 ? HUGE_NEGATIVE : HUGE_POSITIVE;
      return Varints.write(data, at + 1, (long) vector.nonFinite(row).digit() * ENDLESS);
    } else if (digits == DecimalVector.WIDE) {
      return writeWide(vector.get(row), data, at);
    }
    long unit = Decimals.powerOfTen(digits);
    // Dividing by a constant is several times quicker, and most numerics are money.
    long floor =
        digits == 2
            ? Math.floorDiv(vector.unscaled[row], 100L)
            : Math.floorDiv(vector.unscaled[row], unit);
    long fraction = vector.unscaled[row] - floor * unit;
    at = Varints.write(data, at, floor);
    while (digits > 2) {
      digits -= 2;
      long pair = fraction / Decimals.powerOfTen(digits);
      long rest = fraction - pair * Decimals.powerOfTen(digits);
      if (rest == 0) {
        data[at] = (byte) (2 * pair);
        return at + 1;
      }
      data[at++] = (byte) (2 * pair + 1);
      fraction = rest;
    }
    data[at] = (byte) (2 * (digits == 1 ? fraction * 10 : fraction));
    return at + 1;
  }

  private static int writeWide(BigDecimal value, byte[] data, int at) {
    BigDecimal floor = value.setScale(0, RoundingMode.FLOOR);
    BigInteger whole = floor.unscaledValue();
    if (whole.bitLength() < Long.SIZE) {
      at = Varints.write(data, at, whole.longValue());
    } else {
      byte[] bytes = whole.toByteArray();
      data[at] = whole.signum() < 0 ? HUGE_NEGATIVE : HUGE_POSITIVE;
      at = Varints.write(data, at + 1, (long) whole.signum() * bytes.length);
      System.arraycopy(bytes, 0, data, at, bytes.length);
      at += bytes.length;
    }
    BigDecimal fraction = value.subtract(floor);
    do {
      fraction = fraction.movePointRight(2);
      int pair = fraction.intValue();
      fraction = fraction.subtract(BigDecimal.valueOf(pair));
      data[at++] = (byte) (2 * pair + fraction.signum());
    } while (fraction.signum() != 0);
    return at;
  }

  static int skip(byte[] data, int at) {
    if (data[at] != HUGE_NEGATIVE && data[at] != HUGE_POSITIVE) {
      return endOfPairs(data, Varints.skip(data, at));
    }
    long length = Math.abs(Varints.read(data, at + 1));
    int floorAt = Varints.skip(data, at + 1);
    return length >= ENDLESS ? floorAt : endOfPairs(data, floorAt + (int) length);
  }

  private static int endOfPairs(byte[] data, int firstPair) {
    int end = firstPair + 1;
    while ((data[end - 1] & 1) != 0) {
      end++;
    }
    return end;
  }

  static int read(SqlType type, byte[] data, int at, DecimalVector into) {
    if (type.precision() != SqlType.ANY && data[at] != HUGE_NEGATIVE && data[at] != HUGE_POSITIVE) {
      long floor = Varints.read(data, at);
      int end = Varints.skip(data, at);
      int digits = type.scale();
      // Such a floor and scale fit a long together.
      if (floor == (int) floor && digits >= 0 && digits <= MAX_QUICK_SCALE) {
        long unscaled = floor * Decimals.powerOfTen(digits);
        for (; digits >= 2; digits -= 2) {
          unscaled += ((data[end] & 0xff) >> 1) * Decimals.powerOfTen(digits - 2);
          if ((data[end++] & 1) == 0) {
            into.add(unscaled, type.scale());
            return end;
          }
        }
      }
    }
    return readAny(type, data, at, into);
  }

  private static int readAny(SqlType type, byte[] data, int at, DecimalVector into) {
    boolean huge = data[at] == HUGE_NEGATIVE || data[at] == HUGE_POSITIVE;
    if (huge && Math.abs(Varints.read(data, at + 1)) >= ENDLESS) {
      into.add(NonFinite.ofDigit(Varints.read(data, at + 1) / ENDLESS).standIn());
      return Varints.skip(data, at + 1);
    }
    int firstPair =
        huge
            ? Varints.skip(data, at + 1) + (int) Math.abs(Varints.read(data, at + 1))
            : Varints.skip(data, at);
    int end = endOfPairs(data, firstPair);
    if (huge || !addCompact(Varints.read(data, at), data, firstPair, end, into)) {
      BigDecimal value =
          huge ? hugeFloor(data, at, firstPair) : BigDecimal.valueOf(Varints.read(data, at));
      for (int i = firstPair; i < end; i++) {
        value = value.add(BigDecimal.valueOf((data[i] & 0xff) >> 1, 2 * (i - firstPair + 1)));
      }
      into.add(value.stripTrailingZeros());
    }
    if (type.precision() != SqlType.ANY) {
      // Only the scale is restored: a probe key need not fit the column's precision.
      Decimals.enforce(SqlType.numeric(Integer.MAX_VALUE, type.scale()), into, into.size - 1);
    }
    return end;
  }

  private static BigDecimal hugeFloor(byte[] data, int at, int end) {
    int start = Varints.skip(data, at + 1);
    return new BigDecimal(new BigInteger(data, start, end - start));
  }

  private static boolean addCompact(long floor, byte[] data, int from, int to, DecimalVector into) {
    if (to - from > MAX_COMPACT_PAIRS) {
      return false;
    }
    long unscaled = floor;
    for (int i = from; i < to; i++) {
      unscaled = Decimals.add(Decimals.multiply(unscaled, 100), (data[i] & 0xff) >> 1);
    }
    if (unscaled == Decimals.OVERFLOW) {
      return false;
    }
    int scale = 2 * (to - from);
    for (; scale > 0 && unscaled % 10 == 0; scale--) {
      unscaled /= 10;
    }
    into.add(unscaled, scale);
    return true;
  }
}
