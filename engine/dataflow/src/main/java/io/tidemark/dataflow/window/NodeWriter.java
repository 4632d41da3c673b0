package io.tidemark.dataflow.window;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Writes one string of a vector after another, field by field. */
final class NodeWriter {
  // The forms of a decimal.
  static final int NULL = 0;
  static final int NARROW = 1;
  private static final int WIDE = 2;

  private final BytesVector out;
  private int written;

  NodeWriter(BytesVector out) {
    this.out = out;
  }

  void number(long value) {
    out.reserveBytes(written + Varints.MAX_BYTES);
    written = Varints.write(out.data, out.used + written, value) - out.used;
  }

  void flag(boolean value) {
    number(value ? 1 : 0);
  }

  void bytes(byte[] value) {
    numberAndRaw(value.length, value);
  }

  void numberAndRaw(long number, byte[] value) {
    out.reserveBytes(written + Varints.MAX_BYTES + value.length);
    int at = Varints.write(out.data, out.used + written, number);
    System.arraycopy(value, 0, out.data, at, value.length);
    written = at + value.length - out.used;
  }

  /** Writes bytes without their length. */
  void raw(byte[] value) {
    written = out.append(written, value, 0, value.length);
  }

  void decimal(@Nullable BigDecimal value) {
    if (value == null) {
      number(NULL);
      return;
    }
    BigInteger digits = value.unscaledValue();
    boolean isNarrow = digits.bitLength() < Long.SIZE;
    number(isNarrow ? NARROW : WIDE);
    number(value.scale());
    if (isNarrow) {
      number(digits.longValue());
    } else {
      bytes(digits.toByteArray());
    }
  }

  void end() {
    out.addWritten(written);
    written = 0;
  }
}
