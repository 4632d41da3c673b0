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
 * what {@link Table#change} and a {@link Patch} do, for a compact row with no loop or unpredictable
 * branch. Each stops at the first key that needs more, and returns its index.
 */
final class ShortRows {
  /** A length, and a mask and eight bytes for each word. */
  private static final int MAX_ENTRY_BYTES =
      1 + Row.MAX_SHORT_VALUE / Long.BYTES * (1 + Long.BYTES);

  private ShortRows() {}

  /** Applies a delta's changes to prepared keys. */
  static int apply(Table table, UndoLog undo, Probes probes, int from, int to, Input in) {
    long[] hints = probes.hints();
    int[] keyStarts = probes.keys().starts;
    int[] keyLengths = probes.keys().lengths;
    byte[] data = in.array();
    int at = in.position();
    long limit = undo.limitFor(table);
    long version = undo.end();
    long shift = undo.addressShift();
    int growth = 0;
    int i = from;
    for (; i < to; i++) {
      long row = hints[i];
      long header = Row.header(row);
      int keyLength = keyLengths[i];
      int oldLength = Row.valueLengthIn(header);
      int length = Varints.readSmall(data, at);
      int bytes = Row.shortBytes(keyLength, length);
      if (!keepsCell(keyLength, oldLength, length)
          || version + bytes > limit
          || !Row.hasShortKey(row, header, data, keyStarts[i], keyLength)) {
        break;
      }
      long value = Row.shortValue(row, keyLength);
      save(row, bytes, version + shift, Row.header(version, keyLength, length));
      at =
          bytes == Row.COMPACT_BYTES
              ? Patch.applyShort(data, at + 1, value, Row.lastCompactWord(row), oldLength, length)
              : Patch.apply(data, at + 1, value, oldLength, length);
      version += bytes;
      growth += length - oldLength;
    }
    in.seek(at);
    undo.addSaved(version);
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
      NativeWords.load(row + Row.HEADER_BYTES, keyLength, keysOut, keyAt + 1);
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

  private static boolean keepsCell(int keyLength, int oldLength, int length) {
    return Row.isShort(keyLength, oldLength)
        && Row.isShort(keyLength, length)
        && Row.shortBytes(keyLength, oldLength) == Row.shortBytes(keyLength, length);
  }

  /** Copies a row to its entry in the undo log, and gives it its next header. */
  static void save(long row, int bytes, long entry, long header) {
    Native.copyQuad(row, entry);
    if (bytes > Row.COMPACT_BYTES) {
      Native.copyQuad(row + bytes - Row.COMPACT_BYTES, entry + bytes - Row.COMPACT_BYTES);
    }
    Native.putLong(row, header);
  }

  static byte[] room(Output out, int rows) {
    out.reserve(rows * MAX_ENTRY_BYTES);
    return out.array();
  }
}
