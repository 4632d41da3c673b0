package io.tidemark.gateway.wire;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which parameters or result columns are in binary: none, all, or each as it says. */
record FormatCodes(boolean[] binary) {
  static final FormatCodes TEXT = new FormatCodes(new boolean[0]);

  static FormatCodes read(Message message) {
    boolean[] binary = new boolean[message.uint16()];
    for (int i = 0; i < binary.length; i++) {
      int code = message.uint16();
      if (code > 1) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
      }
      binary[i] = code == 1;
    }
    return binary.length == 0 ? TEXT : new FormatCodes(binary);
  }

  void checkCovers(int count, String things) {
    if (binary.length > 1 && binary.length != count) {
      throw Message.violation(
          "bind message has %d formats for %d %s".formatted(binary.length, count, things));
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FormatCodes that && Arrays.equals(binary, that.binary);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(binary);
  }

  boolean isBinary(int index) {
    return binary.length > 0 && binary[binary.length == 1 ? 0 : index];
  }
}
