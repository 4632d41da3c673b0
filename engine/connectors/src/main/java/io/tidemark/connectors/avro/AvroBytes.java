package io.tidemark.connectors.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Reads the pieces of Avro's binary encoding, and throws an unchecked exception at damaged ones.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class AvroBytes {
  static final int MAX_INT_BYTES = 5;
  private static final int MAX_LONG_BYTES = 10;

  private AvroBytes() {}

  static void forEachItem(ByteBuffer in, Runnable item) {
    for (long count = readLong(in); count != 0; count = readLong(in)) {
      if (count < 0) {
        check(readLong(in) >= 0, "a block has a negative size");
      }
      for (long left = Math.absExact(count); left > 0; left--) {
        item.run();
      }
    }
  }

  static String readKey(ByteBuffer in) {
    byte[] key = take(readLong(in), in);
    String name = new String(key, UTF_8);
    check(Arrays.equals(key, name.getBytes(UTF_8)), "a map's key is not valid UTF-8");
    return name;
  }

  static <T> T pick(List<T> choices, ByteBuffer in) {
    int index = readInt(in);
    check(index >= 0 && index < choices.size(), "a union or an enum has no such choice");
    return choices.get(index);
  }

  static int readInt(ByteBuffer in) {
    int start = in.position();
    long value = readLong(in);
    check(
        value == (int) value && in.position() - start <= MAX_INT_BYTES, "an int has over 32 bits");
    return (int) value;
  }

  static long readLong(ByteBuffer in) {
    int start = in.position();
    long value = ByteUtils.readVarlong(in);
    check(
        in.position() - start < MAX_LONG_BYTES || in.get(in.position() - 1) <= 1,
        "a long has over 64 bits");
    return value;
  }

  static byte[] take(long length, ByteBuffer in) {
    int start = skip(length, in);
    return Arrays.copyOfRange(in.array(), start, in.position());
  }

  /** Moves past some bytes, and returns where they start. */
  static int skip(long length, ByteBuffer in) {
    check(length >= 0 && length <= in.remaining(), "it ends early");
    int start = in.position();
    in.position(start + (int) length);
    return start;
  }

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
