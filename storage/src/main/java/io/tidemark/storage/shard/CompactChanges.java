package io.tidemark.storage.shard;

import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.format.Words;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;

/**
 * The loops for the commonest change, that of a compact {@link Row} which stays compact. They do
 * what {@link Table#change} and a {@link Patch} do, with no loop or unpredictable branch for a row.
 * Each stops at the first key that needs more, and returns its index.
 */
final class CompactChanges {
  /** A length, two masks and two words. */
  private static final int MAX_ENTRY_BYTES = 3 + Row.MAX_COMPACT_LENGTH;

  private CompactChanges() {}

  /** Applies a delta's changes to prepared keys. */
  static int apply(Table table, UndoLog undo, Probes probes, int from, int to, Input in) {
    long[] hints = probes.hints();
    int[] keyStarts = probes.keys().starts;
    int[] keyLengths = probes.keys().lengths;
    byte[] data = in.array();
    int at = in.position();
    int end = from + Math.min(to - from, undo.compactRoom(table));
    long version = undo.end();
    long shift = undo.addressShift();
    int growth = 0;
    int i = from;
    for (; i < end; i++, version += Row.COMPACT_BYTES) {
      long row = hints[i];
      long header = Row.header(row);
      int keyLength = keyLengths[i];
      int oldLength = Row.valueLengthIn(header);
      int length = Varints.readSmall(data, at);
      if ((Row.compactness(keyLength, oldLength) | Row.compactness(keyLength, length)) < 0
          || !Row.hasCompactKey(row, header, data, keyStarts[i], keyLength)) {
        break;
      }
      Native.copyQuad(row, version + shift);
      Native.putLong(row, Row.header(version, keyLength, length));
      at =
          Patch.applyShort(
              data,
              at + 1,
              Row.compactValue(row, keyLength),
              Row.lastCompactWord(row),
              oldLength,
              length);
      growth += length - oldLength;
    }
    in.seek(at);
    undo.addCompact(version);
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
    int end = from + Math.min(to - from, undo.compactRoom(table));
    byte[] keysOut = room(run.keys, end - from);
    byte[] changesOut = room(run.changes, end - from);
    int keyAt = run.keys.size();
    int changeAt = run.changes.size();
    long firstVersion = undo.end();
    long version = firstVersion;
    long shift = undo.addressShift();
    int growth = 0;
    int i = from;
    for (; i < end; i++) {
      long row = hints[i];
      long header = Row.header(row);
      int keyLength = keyLengths[i];
      int oldLength = Row.valueLengthIn(header);
      int length = lengths[i];
      if ((Row.compactness(keyLength, oldLength) | Row.compactness(keyLength, length)) < 0
          || nulls[i]
          || !Row.hasCompactKey(row, header, keyData, keyStarts[i], keyLength)) {
        break;
      }
      int start = starts[i];
      long value = Row.compactValue(row, keyLength);
      long last = Row.lastCompactWord(row);
      long first = Words.read(data, start, length);
      long second = Words.readSecond(data, start, length);
      long firstChange = first ^ Native.getLong(value);
      long secondChange =
          second ^ (Native.getLong(last) & Words.ifTwo(oldLength) & Words.ifTwo(length));
      if ((firstChange | secondChange | (length - oldLength)) == 0) {
        continue;
      }
      Native.copyQuad(row, version + shift);
      Native.putLong(row, Row.header(version, keyLength, length));
      Native.putLong(last, second);
      Native.putLong(value, first);
      version += Row.COMPACT_BYTES;
      growth += length - oldLength;

      keysOut[keyAt] = Varints.small(keyLength);
      Words.loadShort(row + Row.HEADER_BYTES, keyLength, keysOut, keyAt + 1);
      keyAt += 1 + keyLength;
      changesOut[changeAt] = Varints.small(length);
      changeAt = Patch.writeShort(changesOut, changeAt + 1, length, firstChange, secondChange);
    }
    run.keys.rewind(keyAt);
    run.changes.rewind(changeAt);
    run.count += (int) (version - firstVersion) / Row.COMPACT_BYTES;
    undo.addCompact(version);
    table.liveBytes += growth;
    return i;
  }

  private static byte[] room(Output out, int rows) {
    out.reserve(rows * MAX_ENTRY_BYTES);
    return out.array();
  }
}
