package io.tidemark.types.text;

import ch.randelshofer.fastdoubleparser.JavaBigDecimalParser;
import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.NonFinite;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.regex.Pattern;

/** Integers, numerics and floating-point numbers as text. */
final class NumberText {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?([0-9]++\\.?[0-9]*+|\\.[0-9]++)([eE][+-]?[0-9]++)?");
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");
  private static final Pattern NUMERIC_NOT_FINITE = Pattern.compile("(?i)nan|[+-]?inf(inity)?");
  private static final Pattern ZERO = Pattern.compile("[-+0.]*([eE].*)?");
  private static final int MAX_COMPACT_DIGITS = 18;
  private static final int MAX_COMPACT_TEXT_BYTES = 22;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private NumberText() {}

  static long parseInteger(SqlType type, byte[] utf8, int from, int to) {
    boolean negative = from < to && utf8[from] == '-';
    int first = negative ? from + 1 : from;
    boolean plain = first < to && to - first <= MAX_COMPACT_DIGITS;
    long value = 0;
    for (int i = first; plain && i < to; i++) {
      int digit = utf8[i] - '0';
      plain = digit >= 0 && digit <= 9;
      value = value * 10 + digit;
    }
    value = negative ? -value : value;
    return plain && fits(type, value)
        ? value
        : parseInteger(type, TextFormat.string(utf8, from, to));
  }

  private static long parseInteger(SqlType type, String text) {
    if (!INTEGER.matcher(text.trim()).matches()) {
      throw TextFormat.invalid(SqlState.INVALID_TEXT_REPRESENTATION, type, text);
    }
    try {
      long value = Long.parseLong(text.trim());
      if (fits(type, value)) {
        return value;
      }
    } catch (NumberFormatException beyondLong) {
      throw outOfRange("value ", type, text);
    }
    throw outOfRange("value ", type, text);
  }

  private static boolean fits(SqlType type, long value) {
    return type.kind() == SqlType.Kind.BIGINT
        || value == (type.kind() == SqlType.Kind.INTEGER ? (int) value : (short) value);
  }

  static void parseNumeric(SqlType type, byte[] utf8, int from, int to, DecimalVector into) {
    if (!addCompact(utf8, from, to, into)) {
      String text = TextFormat.string(utf8, from, to);
      into.add(
          NUMERIC_NOT_FINITE.matcher(text.trim()).matches()
              ? NonFinite.of(parseFloat(SqlType.DOUBLE, text)).standIn()
              : Decimals.rounded(type, parseNumeric(text)));
    }
    // The row counts only once it has passed, so that a failure appends nothing.
    into.size--;
    Decimals.enforce(type, into, into.size);
    into.size++;
  }

  private static boolean addCompact(byte[] utf8, int from, int to, DecimalVector into) {
    boolean negative = from < to && utf8[from] == '-';
    long unscaled = 0;
    int digits = 0;
    int point = -1;
    for (int i = negative ? from + 1 : from; i < to; i++) {
      int digit = utf8[i] - '0';
      if (digit >= 0 && digit <= 9) {
        unscaled = unscaled * 10 + digit;
        digits++;
      } else if (utf8[i] == '.' && point < 0) {
        point = i;
      } else {
        return false;
      }
    }
    if (digits == 0 || digits > MAX_COMPACT_DIGITS) {
      return false;
    }
    into.add(negative ? -unscaled : unscaled, point < 0 ? 0 : to - point - 1);
    return true;
  }

  private static BigDecimal parseNumeric(String text) {
    String number = text.trim();
    if (!NUMBER.matcher(number).matches()) {
      throw TextFormat.invalid(SqlState.INVALID_TEXT_REPRESENTATION, SqlType.NUMERIC, text);
    }
    if (number.length() > 2 * Decimals.MAX_INTEGER_DIGITS) {
      throw Decimals.overflow();
    }
    try {
      // The JDK's own parser takes quadratic time.
      return Decimals.checked(JavaBigDecimalParser.parseBigDecimal(number));
    } catch (NumberFormatException exponentBeyondInt) {
      throw Decimals.overflow();
    }
  }

  static double parseFloat(SqlType type, byte[] utf8, int from, int to) {
    // The library also reads Java's spellings, which have other characters than these.
    boolean plain = true;
    boolean zero = true;
    for (int i = from; i < to; i++) {
      int digit = utf8[i] - '0';
      plain &= (digit >= 0 && digit <= 9) || ".-+eE".indexOf(utf8[i]) >= 0;
      zero &= digit <= 0;
    }
    try {
      double value =
          !plain
              ? Double.NaN
              : type.kind() == SqlType.Kind.REAL
                  ? JavaFloatParser.parseFloat(utf8, from, to - from)
                  : JavaDoubleParser.parseDouble(utf8, from, to - from);
      if (Double.isFinite(value) && (value != 0 || zero)) {
        return value;
      }
    } catch (NumberFormatException _) {
      // What follows words the error.
    }
    return parseFloat(type, TextFormat.string(utf8, from, to));
  }

  private static double parseFloat(SqlType type, String text) {
    String number = text.trim();
    if (!NUMBER.matcher(number).matches()) {
      if (!NOT_FINITE.matcher(number).matches()) {
        throw TextFormat.invalid(SqlState.INVALID_TEXT_REPRESENTATION, type, text);
      }
      if (number.toLowerCase(Locale.ROOT).endsWith("nan")) {
        return Double.NaN;
      }
      return number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    double value =
        type.kind() == SqlType.Kind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
    if (Double.isInfinite(value) || (value == 0 && !ZERO.matcher(number).matches())) {
      throw outOfRange("", type, text);
    }
    return value;
  }

  static void format(DecimalVector vector, int row, BytesVector into) {
    if (!vector.isFinite(row)) {
      into.add(vector.nonFinite(row).toString());
    } else if (vector.scales[row] == DecimalVector.WIDE) {
      into.add(vector.get(row).toPlainString());
    } else {
      format(vector.unscaled[row], vector.scales[row], into);
    }
  }

  static void format(long unscaled, int scale, BytesVector into) {
    into.reserveBytes(MAX_COMPACT_TEXT_BYTES);
    if (unscaled >= 0 && unscaled < 100_000_000 && scale < Long.BYTES) {
      formatShort(unscaled, scale, into);
      return;
    }
    byte[] data = into.data;
    int end = into.used + MAX_COMPACT_TEXT_BYTES;
    int at = end;
    long rest = unscaled;
    for (int digits = 0; rest != 0 || digits <= scale; digits++) {
      if (digits == scale && scale > 0) {
        data[--at] = '.';
      }
      data[--at] = (byte) ('0' + Math.abs(rest % 10));
      rest /= 10;
    }
    if (unscaled < 0) {
      data[--at] = '-';
    }
    System.arraycopy(data, at, data, into.used, end - at);
    into.addWritten(end - at);
  }

  /**
   * Works out all eight digits in one word, since a loop's end is mispredicted for most numbers.
   */
  private static void formatShort(long unscaled, int scale, BytesVector into) {
    // Each step halves the lanes. The multiplications and shifts divide them by 100 and by 10.
    long fours = (unscaled / 10_000) | ((unscaled % 10_000) << 32);
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000_007f_0000_007fL;
    long pairs = hundreds | ((fours - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000f_000f_000f_000fL;
    long digits = tens | ((pairs - 10 * tens) << 8);
    int count = Math.max(scale + 1, Long.BYTES - Long.numberOfTrailingZeros(digits) / Byte.SIZE);
    long text = digits | 0x3030_3030_3030_3030L;
    WORDS.set(into.data, into.used, text >>> (Long.SIZE - Byte.SIZE * count));
    if (scale > 0) {
      long fraction = text >>> (Long.SIZE - Byte.SIZE * scale);
      WORDS.set(into.data, into.used + count - scale, (fraction << Byte.SIZE) | '.');
    }
    into.addWritten(scale > 0 ? count + 1 : count);
  }

  /** Returns the shortest text that reads back as the same value. */
  static String formatFloat(SqlType type, double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    String sign = Math.copySign(1, value) < 0 ? "-" : "";
    boolean real = type.kind() == SqlType.Kind.REAL;
    BigDecimal shortest = shortestDigits(Math.abs(value), real);
    int exponent = shortest.precision() - shortest.scale() - 1;
    if (exponent >= -4 && exponent < (real ? 6 : 15)) {
      return sign + shortest.toPlainString();
    }
    return String.format(
        Locale.ROOT,
        "%s%se%+03d",
        sign,
        shortest.movePointLeft(exponent).stripTrailingZeros().toPlainString(),
        exponent);
  }

  /**
   * Corrects two ways in which Java's digits differ from PostgreSQL's: Java accepts a decimal that
   * lies exactly between two values, and it gives the smallest values two digits where one will do.
   */
  private static BigDecimal shortestDigits(double size, boolean real) {
    BigDecimal digits =
        new BigDecimal(real ? Float.toString((float) size) : Double.toString(size))
            .stripTrailingZeros();
    double gap = real ? Math.ulp((float) size) : Math.ulp(size);
    if (size == 0 || (gap <= 1 && size >= (real ? Float.MIN_NORMAL : Double.MIN_NORMAL))) {
      return digits;
    }
    BigDecimal exact = new BigDecimal(size);
    BigDecimal halfGap = new BigDecimal(gap).divide(BigDecimal.TWO);
    for (int precision = digits.precision() == 2 ? 1 : digits.precision(); ; precision++) {
      BigDecimal rounded =
          precision == digits.precision()
              ? digits
              : exact.round(new MathContext(precision, RoundingMode.HALF_EVEN));
      boolean readsBack = (real ? rounded.floatValue() : rounded.doubleValue()) == size;
      if (readsBack && rounded.subtract(exact).abs().compareTo(halfGap) < 0) {
        return rounded.stripTrailingZeros();
      }
    }
  }

  private static SqlException outOfRange(String prefix, SqlType type, String text) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "%s\"%s\" is out of range for type %s".formatted(prefix, text, TypeNames.of(type)));
  }
}
