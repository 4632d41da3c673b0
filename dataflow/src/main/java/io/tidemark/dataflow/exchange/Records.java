package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;

/**
 * Keys with their values, as they travel in parcels. A record is its channel, which names the
 * operator input that it is for, the key's length, the value's length, the key and the value.
 */
public final class Records {
  private static final int MAX_HEADER_BYTES = 3 * Varint.MAX_BYTES;

  public final BytesVector keys = new BytesVector();
  public final BytesVector values = new BytesVector();

  /** Returns how much room {@link #write} needs for a row. */
  public static int room(BytesVector keys, BytesVector values, int row) {
    return MAX_HEADER_BYTES + keys.lengths[row] + values.lengths[row] + Words.SLACK;
  }

  /** Writes one row as a record and returns the position after it. */
  public static int write(
      byte[] out, int at, int channel, BytesVector keys, BytesVector values, int row) {
    int keyLength = keys.lengths[row];
    int valueLength = values.lengths[row];
    int next = Varint.write(out, at, channel);
    next = Varint.write(out, next, keyLength);
    next = Varint.write(out, next, valueLength);
    Words.copy(keys.data, keys.starts[row], out, next, keyLength);
    Words.copy(values.data, values.starts[row], out, next + keyLength, valueLength);
    return next + keyLength + valueLength;
  }

  /** Sorts the records in {@code data[0..end)} into their channels, as slices of that array. */
  public static void split(byte[] data, int end, Records[] channels) {
    for (Records channel : channels) {
      channel.pointAt(data, end);
    }
    int at = 0;
    while (at < end) {
      int size = Varint.length(data, at);
      Records channel = channels[(int) Varint.read(data, at, size)];
      at += size;
      size = Varint.length(data, at);
      int keyLength = (int) Varint.read(data, at, size);
      at += size;
      size = Varint.length(data, at);
      int valueLength = (int) Varint.read(data, at, size);
      at += size;
      channel.add(at, keyLength, valueLength);
      at += keyLength + valueLength;
    }
  }

  public int size() {
    return keys.size;
  }

  void clear() {
    keys.clear();
    values.clear();
  }

  /** Copies the rows whose value is not NULL. */
  void append(BytesVector moreKeys, BytesVector moreValues) {
    for (int row = 0; row < moreKeys.size; row++) {
      if (!moreValues.isNull(row)) {
        keys.addFrom(moreKeys, row);
        values.addFrom(moreValues, row);
      }
    }
  }

  private void pointAt(byte[] data, int end) {
    clear();
    keys.data = data;
    values.data = data;
    keys.used = end;
    values.used = end;
  }

  private void add(int at, int keyLength, int valueLength) {
    int row = keys.size;
    if (row == keys.starts.length) {
      keys.reserve(row + 1);
      values.reserve(row + 1);
    }
    keys.starts[row] = at;
    keys.lengths[row] = keyLength;
    values.starts[row] = at + keyLength;
    values.lengths[row] = valueLength;
    keys.size = row + 1;
    values.size = row + 1;
  }
}
