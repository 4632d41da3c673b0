package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;

/**
 * Keys with their values, as they travel in parcels. A record is its channel, which names the
 * operator input that it is for, the key's length, the value's length, the key and the value.
 */
public final class Records {
  static final int MAX_HEADER_BYTES = 3 * Varint.MAX_BYTES;

  /** Nearly every header is three varints of one byte, which have these bits set. */
  private static final int SMALL_HEADER = 0x01_01_01;

  private static final int SMALL_HEADER_BYTES = 3;
  private static final int MAX_SMALL = 0x7f;

  public final BytesVector keys = new BytesVector();
  public final BytesVector values = new BytesVector();

  /** Returns how much room {@link #write} needs for all rows. */
  public static int room(BytesVector keys, BytesVector values) {
    long room = Words.SLACK;
    for (int row = 0; row < keys.size; row++) {
      room += MAX_HEADER_BYTES + keys.lengths[row] + values.lengths[row];
    }
    return Math.toIntExact(room);
  }

  /** Returns how much room {@link #write} needs for one row of so many bytes. */
  public static int room(int rowBytes) {
    return MAX_HEADER_BYTES + rowBytes + Words.SLACK;
  }

  /** Writes one row as a record and returns the position after it. */
  public static int write(
      byte[] out, int at, int channel, BytesVector keys, BytesVector values, int row) {
    int keyLength = keys.lengths[row];
    int valueLength = values.lengths[row];
    int next = writeHeader(out, at, channel, keyLength, valueLength);
    Words.copy(keys.data, keys.starts[row], out, next, keyLength);
    Words.copy(values.data, values.starts[row], out, next + keyLength, valueLength);
    return next + keyLength + valueLength;
  }

  /** Writes the header of a record whose key is a number and whose value's length is not known. */
  static int beginOpen(byte[] out, int at, int channel, int number) {
    int keyLength = Varint.write(out, at, number) - at;
    int lengthAt = Varint.write(out, Varint.write(out, at, channel), keyLength);
    return Varint.write(out, lengthAt + Varint.INT_BYTES, number);
  }

  /** Writes the length of the value of a record that {@link #beginOpen} began. */
  static void endOpen(byte[] out, int at, int valueLength) {
    int keyLengthAt = at + Varint.length(out, at);
    Varint.writeInt(out, keyLengthAt + Varint.length(out, keyLengthAt), valueLength);
  }

  private static int writeHeader(byte[] out, int at, int channel, int keyLength, int valueLength) {
    if ((channel | keyLength | valueLength) <= MAX_SMALL) {
      Words.store(out, at, SMALL_HEADER | (channel << 1) | (keyLength << 9) | (valueLength << 17));
      return at + SMALL_HEADER_BYTES;
    }
    return Varint.write(
        out, Varint.write(out, Varint.write(out, at, channel), keyLength), valueLength);
  }

  /** Sorts the records in {@code data[0..end)} into their channels, as slices of that array. */
  static void split(byte[] data, int end, Channels channels) {
    int at = 0;
    while (at < end) {
      int header = (int) Words.load(data, at);
      at =
          (header & SMALL_HEADER) == SMALL_HEADER
              ? channels
                  .open((header >> 1) & MAX_SMALL)
                  .add(
                      at + SMALL_HEADER_BYTES,
                      (header >> 9) & MAX_SMALL,
                      (header >> 17) & MAX_SMALL)
              : splitLarge(data, at, channels);
    }
    for (Records channel : channels.all()) {
      channel.pointAt(data, end);
    }
  }

  private static int splitLarge(byte[] data, int start, Channels channels) {
    int keyLengthAt = start + Varint.length(data, start);
    int valueLengthAt = keyLengthAt + Varint.length(data, keyLengthAt);
    return channels
        .open(intAt(data, start))
        .add(
            valueLengthAt + Varint.length(data, valueLengthAt),
            intAt(data, keyLengthAt),
            intAt(data, valueLengthAt));
  }

  static int intAt(byte[] data, int at) {
    return (int) Varint.read(data, at, Varint.length(data, at));
  }

  public int size() {
    return keys.size;
  }

  /** Returns about how long the records are together. */
  public long bytes() {
    return room(keys, values);
  }

  /** Returns some of the records, which last as long as these. */
  public Records select(int[] rows) {
    Records some = new Records();
    some.keys.select(keys, rows, rows.length);
    some.values.select(values, rows, rows.length);
    return some;
  }

  public void clear() {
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
    keys.data = data;
    values.data = data;
    keys.used = end;
    values.used = end;
  }

  /** Adds the record whose key starts here, and returns where it ends. */
  private int add(int at, int keyLength, int valueLength) {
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
    return at + keyLength + valueLength;
  }
}
