package io.tidemark.dataflow.logged;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;

/** Finds the rows that are equal in all keys of a window's order. */
final class Peers {
  private final KeyCodec codec;
  private final BytesVector rows = new BytesVector();
  private final int[] length = new int[1];

  /** Takes the codec of the partition and the order. */
  Peers(KeyCodec codec) {
    this.codec = codec;
  }

  /** Returns the row after the last peer of one. */
  int endOf(RowList list, int row) {
    int end = row + 1;
    for (; end < list.end && list.time(end) == list.time(row); end++) {
      rows.clear();
      list.appendTo(rows, list.time(row), list.place(row));
      codec.measure(rows, length);
      list.appendTo(rows, list.time(end), list.place(end));
      int start = rows.starts[1];
      int common = Math.min(length[0], rows.lengths[1]);
      if (!Arrays.equals(rows.data, 0, length[0], rows.data, start, start + common)) {
        break;
      }
    }
    return end;
  }
}
