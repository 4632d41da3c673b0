package io.tidemark.gateway.format;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidemark.types.Decimals;
import io.tidemark.types.NonFinite;
import io.tidemark.types.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Map;

/** A numeric in binary: a count, the first one's weight, a sign, a scale, digits to base 10,000. */
final class BinaryNumerics {
  private static final int DECIMALS_PER_DIGIT = 4;
  private static final int BASE = 10_000;
  private static final int POSITIVE = 0;
  private static final int NEGATIVE = 0x4000;
  private static final Map<NonFinite, Integer> NOT_FINITE =
      Map.of(NonFinite.NAN, 0xc000, NonFinite.INFINITY, 0xd000, NonFinite.MINUS_INFINITY, 0xf000);

  private BinaryNumerics() {}

  static void write(BigDecimal value, ByteBuf out) {
    if (value.scale() == NonFinite.SCALE) {
      out.writeInt(0).writeShort(requireNonNull(NOT_FINITE.get(NonFinite.of(value)))).writeShort(0);
      return;
    }
    int fractionDigits = Math.ceilDiv(value.scale(), DECIMALS_PER_DIGIT);
    String decimals =
        value.abs().setScale(fractionDigits * DECIMALS_PER_DIGIT).unscaledValue().toString();
    int[] digits = new int[Math.ceilDiv(decimals.length(), DECIMALS_PER_DIGIT)];
    for (int i = digits.length - 1, end = decimals.length(); i >= 0; i--) {
      int start = Math.max(0, end - DECIMALS_PER_DIGIT);
      digits[i] = Integer.parseInt(decimals, start, end, 10);
      end = start;
    }
    int count = digits.length;
    while (count > 0 && digits[count - 1] == 0) {
      count--;
    }
    out.writeShort(count)
        .writeShort(count == 0 ? 0 : digits.length - fractionDigits - 1)
        .writeShort(value.signum() < 0 ? NEGATIVE : POSITIVE)
        .writeShort(value.scale());
    for (int i = 0; i < count; i++) {
      out.writeShort(digits[i]);
    }
  }

  static BigDecimal read(ByteBuf in) {
    int count = in.readUnsignedShort();
    int weight = in.readShort();
    int sign = in.readUnsignedShort();
    int scale = in.readUnsignedShort();
    for (Map.Entry<NonFinite, Integer> special : NOT_FINITE.entrySet()) {
      if (special.getValue() == sign) {
        return special.getKey().standIn();
      }
    }
    if ((sign != POSITIVE && sign != NEGATIVE) || scale > Decimals.MAX_SCALE) {
      throw BinaryFormat.malformed(SqlType.NUMERIC);
    }
    BigInteger digits = readDigits(in, count);
    int places = (count - 1 - weight) * DECIMALS_PER_DIGIT;
    // What lies wholly below the scale is dropped without computing a power of ten for it.
    if (digits.signum() == 0 || places - scale >= count * DECIMALS_PER_DIGIT) {
      return BigDecimal.valueOf(0, scale);
    }

    return new BigDecimal(sign == NEGATIVE ? digits.negate() : digits, places)
        .setScale(scale, RoundingMode.DOWN);
  }

  /** Reads by halves, since one digit at a time would take quadratic time for a long number. */
  private static BigInteger readDigits(ByteBuf in, int count) {
    if (count > 1) {
      int low = count / 2;
      BigInteger high = readDigits(in, count - low).multiply(BigInteger.valueOf(BASE).pow(low));
      return high.add(readDigits(in, low));
    }
    int digit = count == 0 ? 0 : in.readUnsignedShort();
    if (digit >= BASE) {
      throw BinaryFormat.malformed(SqlType.NUMERIC);
    }
    return BigInteger.valueOf(digit);
  }
}
