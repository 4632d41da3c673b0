package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.Varints;

/**
 * Rows as chunks have them. In place of its time a row has one more than its distance from the
 * latest time of its chunk, which takes three or four bytes and not eight. A zero comes before the
 * byte of a time that is NULL.
 */
final class PackedRows {
  static final long NULL_TIME = 0;

  private PackedRows() {}

  static long codeOf(long time, long latest) {
    return latest - time + 1;
  }

  /** Chooses the vector that a row goes to, given its key. */
  interface Places {
    BytesVector of(byte[] data, int keyAt, int keyLength);
  }

  /** Returns those of some rows whose time is at least one, as the operator's input had them. */
  static BytesVector unpack(KeyCodec partition, BytesVector packed, long latest, long fromMicros) {
    BytesVector rows = new BytesVector();
    rows.reserve(packed.size);
    unpack(partition, packed, latest, fromMicros, (_, _, _) -> rows);
    return rows;
  }

  static void unpack(
      KeyCodec partition, BytesVector packed, long latest, long fromMicros, Places places) {
    int[] keyLengths = new int[packed.size];
    partition.measure(packed, keyLengths);
    byte[] data = packed.data;
    for (int row = 0; row < packed.size; row++) {
      int start = packed.starts[row];
      int codeAt = start + keyLengths[row];
      int restAt = codeAt + Varint.length(data, codeAt);
      long code = Varint.read(data, codeAt, restAt - codeAt);
      long time = latest - code + 1;
      if (code == NULL_TIME || time >= fromMicros) {
        BytesVector rows = places.of(data, start, keyLengths[row]);
        int restLength = start + packed.lengths[row] - restAt;
        rows.reserveBytes(packed.lengths[row] + Varints.MAX_BYTES + Words.SLACK);
        Words.copy(data, start, rows.data, rows.used, keyLengths[row]);
        int at = rows.used + keyLengths[row];
        at = code == NULL_TIME ? at : Varints.write(rows.data, at, time);
        Words.copy(data, restAt, rows.data, at, restLength);
        rows.addWritten(at + restLength - rows.used);
      }
    }
  }
}
