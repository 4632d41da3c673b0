package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;

/** Strings of bytes one after another, each after its length. */
final class StringList {
  byte[] data = {};
  int used;
  int count;

  void clear() {
    used = 0;
    count = 0;
  }

  void add(BytesVector strings, int row) {
    int length = strings.lengths[row];
    data = Scratch.atLeast(data, used + Varint.MAX_BYTES + length + Words.SLACK);
    used = Varint.write(data, used, length);
    Words.copy(strings.data, strings.starts[row], data, used, length);
    used += length;
    count++;
  }

  /** Adds a row in its {@linkplain PackedRows packed form}, given the code of its time. */
  void addPacked(BytesVector rows, int row, int keyLength, long code, int restAt) {
    int restLength = rows.starts[row] + rows.lengths[row] - restAt;
    int room = used + 2 * Varint.MAX_BYTES + rows.lengths[row] + Words.SLACK;
    if (room > data.length) {
      data = Scratch.atLeast(data, room);
    }
    int codeLength = Varint.write(data, used, code) - used;
    used = Varint.write(data, used, keyLength + codeLength + restLength);
    Words.copy(rows.data, rows.starts[row], data, used, keyLength);
    used = Varint.write(data, used + keyLength, code);
    Words.copy(rows.data, restAt, data, used, restLength);
    used += restLength;
    count++;
  }

  /** Returns where the string that starts at a position ends. */
  int skip(int at) {
    int headBytes = Varint.length(data, at);
    return at + headBytes + (int) Varint.read(data, at, headBytes);
  }

  /** Appends the strings in a range as slices of the array, which the vector shares from now on. */
  static void split(byte[] data, int from, int to, BytesVector into) {
    into.data = data;
    into.used = data.length;
    for (int at = from; at < to; ) {
      int headBytes = Varint.length(data, at);
      int length = (int) Varint.read(data, at, headBytes);
      into.reserve(into.size + 1);
      into.starts[into.size] = at + headBytes;
      into.lengths[into.size++] = length;
      at += headBytes + length;
    }
  }
}
