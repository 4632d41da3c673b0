package io.tidemark.storage.format;

import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;

/** Reads what {@link Output} wrote. The bytes have passed a checksum and are trusted. */
public final class Input {
  /** Has nothing to read, so all threads can share it. */
  public static final Input EMPTY = new Input(new byte[0], 0, 0);

  private static final int MAX_ONE_BYTE = Byte.MAX_VALUE;

  final byte[] data;
  int at;
  private final int end;

  Input(byte[] data, int at, int end) {
    this.data = data;
    this.at = at;
    this.end = end;
  }

  public byte[] array() {
    return data;
  }

  public int position() {
    return at;
  }

  public void seek(int position) {
    at = position;
  }

  public boolean hasMore() {
    return at < end;
  }

  public long number() {
    long value = Varints.read(data, at);
    // A branch is predicted, where the next read would have to wait for a computed length.
    if (value >= -1 && value <= MAX_ONE_BYTE) {
      at++;
    } else {
      at = Varints.skip(data, at);
    }
    return value;
  }

  public int smallNumber() {
    return (int) number();
  }

  public long word() {
    at += Long.BYTES;
    return NativeWords.read(data, at - Long.BYTES);
  }

  public Stamp stamp() {
    return new Stamp(number(), number());
  }

  public TableId table() {
    return new TableId(new RelationId(smallNumber()), smallNumber(), number() != 0);
  }

  /** Reads as {@link #bytes} does, this many times, and points the vector's rows at the bytes. */
  public void pointAtStrings(BytesVector strings, int count) {
    strings.reset(count);
    strings.data = data;
    for (int i = pointAtShort(strings, 0); i < count; i = pointAtShort(strings, i + 1)) {
      strings.lengths[i] = smallNumber();
      strings.starts[i] = at;
      at += strings.lengths[i];
    }
  }

  /** Goes up to the first string whose length takes more than a byte, and returns its row. */
  private int pointAtShort(BytesVector strings, int from) {
    byte[] data = this.data;
    int[] starts = strings.starts;
    int[] lengths = strings.lengths;
    int next = at;
    int i = from;
    for (int count = strings.size; i < count; i++) {
      int length = Varints.readSmall(data, next);
      if (length > MAX_ONE_BYTE) {
        break;
      }
      starts[i] = next + 1;
      lengths[i] = length;
      next += 1 + length;
    }
    at = next;
    return i;
  }

  public byte[] bytes() {
    int length = smallNumber();
    at += length;
    return Arrays.copyOfRange(data, at - length, at);
  }
}
