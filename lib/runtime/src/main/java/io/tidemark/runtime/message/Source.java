package io.tidemark.runtime.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.Shareable;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Sink} wrote. */
public final class Source {
  private final byte[] data;
  private final List<byte[]> attachments;
  private final boolean isLasting;
  private final Map<AddedField, byte[]> added;
  private Shareable.@Nullable Pool pool;
  private int at;
  private int records;

  /** Takes whether it holds what a node keeps for long, whose equal strings then become one. */
  Source(byte[] data, List<byte[]> attachments, boolean isLasting) {
    this.isLasting = isLasting;
    this.data = data;
    this.attachments = attachments;
    int count = count();
    added = count == 0 ? Map.of() : new HashMap<>();
    for (int i = 0; i < count; i++) {
      added.put(new AddedField((int) number(), (int) number()), bytes());
    }
  }

  /** Counts as {@link Sink#beginRecord} does. */
  public int beginRecord() {
    return records++;
  }

  /** Returns null if the sender did not set the field, or does not know it. */
  public @Nullable Object added(Format format, int record, int tag) {
    byte[] bytes = added.get(new AddedField(record, tag));
    if (bytes == null) {
      return null;
    }
    Source apart = new Source(bytes, attachments, isLasting);
    Object value = format.read(apart);
    apart.requireEnd();
    return value;
  }

  public int integer() {
    return (int) number();
  }

  public boolean flag() {
    return number() != 0;
  }

  public double fraction() {
    return Double.longBitsToDouble(number());
  }

  public long number() {
    long value = Varints.read(data, at);
    at = Varints.skip(data, at);
    return value;
  }

  /** Reads how many values follow. Each takes a byte, so a wrong number cannot fill the heap. */
  int count() {
    return (int) Objects.checkIndex(number(), data.length - at + 1L);
  }

  String string() {
    String text = new String(bytes(), UTF_8);
    return isLasting ? text.intern() : text;
  }

  byte[] bytes() {
    int length = (int) number();
    if (length < 0) {
      return attachments.get(~length);
    }
    at = Objects.checkFromIndexSize(at, length, data.length) + length;
    return Arrays.copyOfRange(data, at - length, at);
  }

  public @Nullable Object nullable(Format format) {
    return flag() ? format.read(this) : null;
  }

  /** Returns the record, or an equal one that has been read before if it is {@link Shareable}. */
  Object share(Object record) {
    if (!(record instanceof Shareable value)) {
      return record;
    }
    pool = pool == null ? new Shareable.Pool() : pool;
    return pool.share(value);
  }

  void requireEnd() {
    if (at != data.length) {
      throw new IllegalArgumentException(data.length - at + " bytes are left over");
    }
  }
}
