package io.tidemark.dataflow.window;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link NodeWriter} wrote. */
final class NodeReader {
  private final byte[] data;
  private final int end;
  private int at;

  NodeReader(BytesVector values, int row) {
    data = values.data;
    at = values.starts[row];
    end = at + values.lengths[row];
  }

  boolean hasMore() {
    return at < end;
  }

  long number() {
    int small = Varints.readSmall(data, at);
    if (small < 0 || small > Byte.MAX_VALUE) {
      return largeNumber();
    }
    at++;
    return small;
  }

  private long largeNumber() {
    long value = Varints.read(data, at);
    at = Varints.skip(data, at);
    return value;
  }

  boolean flag() {
    return number() != 0;
  }

  byte[] bytes() {
    return raw((int) number());
  }

  byte[] raw(int length) {
    byte[] bytes = new byte[length];
    System.arraycopy(data, at, bytes, 0, length);
    at += length;
    return bytes;
  }

  @Nullable BigDecimal decimal() {
    long form = number();
    if (form == NodeWriter.NULL) {
      return null;
    }
    int scale = (int) number();
    return form == NodeWriter.NARROW
        ? BigDecimal.valueOf(number(), scale)
        : new BigDecimal(new BigInteger(bytes()), scale);
  }
}
