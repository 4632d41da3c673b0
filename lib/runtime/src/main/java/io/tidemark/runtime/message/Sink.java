package io.tidemark.runtime.message;

import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One thread's buffer for the message that it is encoding. {@link Source} reads the result. */
public final class Sink {
  private static final int KEPT_BYTES = 32 << 10;

  /** From this size on, two more copies of an array cost more than a part of its own. */
  static final int ATTACHED_BYTES = 256;

  private byte[] data = new byte[256];
  private int size;
  private int records;
  private final Map<AddedField, byte[]> added = new LinkedHashMap<>();
  private @Nullable List<byte[]> attachments;

  Sink() {}

  void begin(@Nullable List<byte[]> attachments) {
    this.attachments = attachments;
    size = 0;
    records = 0;
    added.clear();
  }

  /** Returns the number by which an {@link AddedField} names the record that begins here. */
  public int beginRecord() {
    return records++;
  }

  /** Writes an {@link AddedField}, if it is set. */
  public void added(Format format, int record, int tag, @Nullable Object value) {
    if (value != null) {
      Sink apart = new Sink();
      apart.begin(attachments);
      format.write(apart, value);
      added.put(new AddedField(record, tag), apart.end());
    }
  }

  byte[] end() {
    int body = size;
    number(added.size());
    if (!added.isEmpty()) {
      added.forEach((field, bytes) -> {
        number(field.record());
        number(field.tag());
        bytes(bytes);
      });
      added.clear();
    }
    byte[] message = new byte[size];
    System.arraycopy(data, body, message, 0, size - body);
    System.arraycopy(data, 0, message, size - body, body);
    data = data.length > KEPT_BYTES ? new byte[KEPT_BYTES] : data;
    attachments = null;
    return message;
  }

  public void integer(int value) {
    number(value);
  }

  public void flag(boolean value) {
    number(value ? 1 : 0);
  }

  public void fraction(double value) {
    number(Double.doubleToRawLongBits(value));
  }

  public void number(long value) {
    reserve(Varints.MAX_BYTES);
    size = Varints.write(data, size, value);
  }

  /** Writes a length and the bytes, or the complement of their place among the attachments. */
  void bytes(byte[] bytes) {
    if (attachments != null && bytes.length >= ATTACHED_BYTES) {
      number(~attachments.size());
      attachments.add(bytes);
    } else {
      number(bytes.length);
      reserve(bytes.length);
      System.arraycopy(bytes, 0, data, size, bytes.length);
      size += bytes.length;
    }
  }

  public void nullable(Format format, @Nullable Object value) {
    flag(value != null);
    if (value != null) {
      format.write(this, value);
    }
  }

  private void reserve(int bytes) {
    if (bytes > data.length - size) {
      data = Arrays.copyOf(data, Math.max(Math.addExact(size, bytes), 2 * data.length));
    }
  }
}
