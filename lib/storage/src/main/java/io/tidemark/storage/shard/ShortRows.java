package io.tidemark.storage.shard;

import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;

/**
 * The loops for the commonest change, that of a short {@link Row} which keeps its cell. They do
 * what {@link Table#change} and a {@link Patch} do, without a call that the compiler would leave
 * in. Each stops at the first key that needs more, and returns its index.
 */
final class ShortRows {
  /** A length, and a mask and eight bytes for each word. */
  private static final int MAX_ENTRY_BYTES =
      1 + Row.MAX_SHORT_VALUE / Long.BYTES * (1 + Long.BYTES);

  private ShortRows() {}

  /** Applies a delta's changes to prepared keys. */
  static int apply(Table table, UndoLog undo, Probes probes, int from, int to, Input in) {
    long[] hints = probes.hints();
    long[] keyWords = probes.keyWords();
    byte[] data = in.array();
    int at = in.position();
    long shift = undo.addressShift();
    long entry = undo.end() + shift;
    long limit = undo.limitFor(table) + shift;
    int growth = 0;

    int i = from;
    for (; i < to; i++) {
      long row = hints[i];
      long header = Row.header(row);
      int oldLength = Row.valueLengthIn(header);
      int length = Varints.readSmall(data, at);
      if (!keepsWords(oldLength, length) || !Probes.holds(row, header, keyWords, i)) {
        break;
      }
      int keyLength = Row.keyLengthIn(header);
      int bytes = Row.shortBytes(keyLength, length);
      if (entry + bytes > limit) {
        break;
      }

      growth += length - oldLength;
      save(row, bytes, entry, Row.header(entry - shift, keyLength, length));
      entry += bytes;
      at =
          Patch.applyWords(
              data, at + 1, Row.shortValue(row, keyLength), NativeWords.padded(length));
    }

    in.seek(at);
    undo.addSaved(entry - shift);
    table.liveBytes += growth;
    return i;
  }

  /** Puts the values of prepared keys, and writes the keys and changes of those that differ. */
  static int put(
      Table table,
      UndoLog undo,
      Probes probes,
      int from,
      int to,
      BytesVector values,
      DeltaRun run) {
    long[] hints = probes.hints();
    byte[] keyData = probes.keys().data;
    int[] keyStarts = probes.keys().starts;
    int[] keyLengths = probes.keys().lengths;
    byte[] data = values.data;
    int[] starts = values.starts;
    int[] lengths = values.lengths;
    boolean[] nulls = values.nulls;
    long limit = undo.limitFor(table);
    byte[] keysOut = room(run.keys, to - from);
    byte[] changesOut = room(run.changes, to - from);
    int keyAt = run.keys.size();
    int changeAt = run.changes.size();
    long version = undo.end();
    int count = 0;
    long shift = undo.addressShift();
    int growth = 0;
    int i = from;
    for (; i < to; i++) {
      long row = hints[i];
      long header = Row.header(row);
      int keyLength = keyLengths[i];
      int oldLength = Row.valueLengthIn(header);
      int length = lengths[i];
      int bytes = Row.shortBytes(keyLength, length);
      if (!keepsCell(keyLength, oldLength, length)
          || nulls[i]
          || version + bytes > limit
          || !Row.hasShortKey(row, header, keyData, keyStarts[i], keyLength)) {
        break;
      }
      int start = starts[i];
      long value = Row.shortValue(row, keyLength);
      changesOut[changeAt] = Varints.small(length);
      if (bytes == Row.COMPACT_BYTES) {
        long last = Row.lastCompactWord(row);
        long first = NativeWords.read(data, start, length);
        long second = NativeWords.readSecond(data, start, length);
        long firstChange = first ^ Native.getLong(value);
        long secondChange =
            second
                ^ (Native.getLong(last) & NativeWords.ifTwo(oldLength) & NativeWords.ifTwo(length));
        if ((firstChange | secondChange | (length - oldLength)) == 0) {
          continue;
        }
        save(row, Row.COMPACT_BYTES, version + shift, Row.header(version, keyLength, length));
        Native.putLong(last, second);
        Native.putLong(value, first);
        changeAt = Patch.writeShort(changesOut, changeAt + 1, length, firstChange, secondChange);
      } else if (length != oldLength || !NativeWords.equal(value, data, start, length)) {
        save(row, bytes, version + shift, Row.header(version, keyLength, length));
        changeAt = Patch.write(changesOut, changeAt + 1, value, oldLength, data, start, length);
      } else {
        continue;
      }
      keysOut[keyAt] = Varints.small(keyLength);
      NativeWords.loadShort(row + Row.HEADER_BYTES, keyLength, keysOut, keyAt + 1);
      keyAt += 1 + keyLength;
      version += bytes;
      growth += length - oldLength;
      count++;
    }
    run.keys.rewind(keyAt);
    run.changes.rewind(changeAt);
    run.count += count;
    undo.addSaved(version);
    table.liveBytes += growth;
    return i;
  }

  /** Tells whether two values are short, and have as many words. */
  private static boolean keepsWords(int oldLength, int length) {
    return ((((oldLength - 1) ^ (length - 1)) & -Long.BYTES)
            | ((length - 1) & -Row.MAX_SHORT_VALUE))
        == 0;
  }

  private static boolean keepsCell(int keyLength, int oldLength, int length) {
    return Row.isShort(keyLength, oldLength)
        && Row.isShort(keyLength, length)
        && Row.shortBytes(keyLength, oldLength) == Row.shortBytes(keyLength, length);
  }

  /** Copies a row to its entry in the undo log, and gives it its next header. */
  static void save(long row, int bytes, long entry, long header) {
    Native.copyQuad(row, entry);
    for (long done = Row.COMPACT_BYTES; done != bytes; done += Long.BYTES) {
      Native.putLong(entry + done, Native.getLong(row + done));
    }
    Native.putLong(row, header);
  }

  static byte[] room(Output out, int rows) {
    out.reserve(rows * MAX_ENTRY_BYTES);
    return out.array();
  }
}
