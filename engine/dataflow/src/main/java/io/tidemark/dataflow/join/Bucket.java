package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;

/**
 * Some rows of one key in one stored value: each as its count, its matches, and the length and
 * bytes of what follows the key.
 */
final class Bucket {
  private Bucket() {}

  /**
   * Adds a row to the bytes that are being written after a vector's last value. Returns their
   * length.
   */
  static int append(
      BytesVector values,
      int written,
      long count,
      long matches,
      BytesVector rows,
      int row,
      int keyLength) {
    int length = rows.lengths[row] - keyLength;
    values.reserveBytes(written + 3 * Varints.MAX_BYTES + length + Words.SLACK);
    int at = Varints.write(values.data, values.used + written, count);
    at = Varints.write(values.data, Varints.write(values.data, at, matches), length);
    Words.copy(rows.data, rows.starts[row] + keyLength, values.data, at, length);
    return at + length - values.used;
  }

  static void addTo(JoinPage page, BytesVector joinKeys, int key, byte[] data, int from, int to) {
    for (int at = from; at < to; ) {
      int matchesAt = Varints.skip(data, at);
      int lengthAt = Varints.skip(data, matchesAt);
      int restAt = Varints.skip(data, lengthAt);
      int length = (int) Varints.read(data, lengthAt);
      page.describe(page.size(), key, Varints.read(data, at), Varints.read(data, matchesAt));
      Words.appendJoined(page.rows, joinKeys, key, data, restAt, length);
      at = restAt + length;
    }
  }

  static int rowCount(byte[] data, int from, int to) {
    int rows = 0;
    for (int at = from; at < to; rows++) {
      int lengthAt = Varints.skip(data, Varints.skip(data, at));
      at = Varints.skip(data, lengthAt) + (int) Varints.read(data, lengthAt);
    }
    return rows;
  }
}
