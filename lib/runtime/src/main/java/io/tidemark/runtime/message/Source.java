package io.tidemark.runtime.message;

import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Sink} wrote. */
final class Source {
  private final byte[] data;
  private final List<byte[]> attachments;
  private int at;

  Source(byte[] data, List<byte[]> attachments) {
    this.data = data;
    this.attachments = attachments;
  }

  long number() {
    long value = Varints.read(data, at);
    at = Varints.skip(data, at);
    return value;
  }

  /** Reads how many values follow. Each takes a byte, so a wrong number cannot fill the heap. */
  int count() {
    return (int) Objects.checkIndex(number(), data.length - at + 1L);
  }

  byte[] bytes() {
    int length = (int) number();
    if (length < 0) {
      return attachments.get(~length);
    }
    at = Objects.checkFromIndexSize(at, length, data.length) + length;
    return Arrays.copyOfRange(data, at - length, at);
  }

  @Nullable Object nullable(Format format) {
    return number() == 0 ? null : format.read(this);
  }

  void requireEnd() {
    if (at != data.length) {
      throw new IllegalArgumentException(data.length - at + " bytes are left over");
    }
  }
}
