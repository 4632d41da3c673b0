package io.tidemark.storage.shard;

import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Probe;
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
    byte[] data = in.array();
    long at = in.position();
    long last = (long) data.length - MAX_ENTRY_BYTES;
    long shift = undo.addressShift();
    long entry = undo.end() + shift;
    long growth = 0;
    long probe = probes.probe(from);
    for (long end = probes.probe(from + undo.roomFor(table, to - from));
        probe != end && at <= last;
        probe += Probe.BYTES) {
      long row = Probe.cell(probe);
      long header = Row.header(row);
      int oldLength = Row.valueLengthIn(header);
      int length = Varints.ofSmall(Native.getUnsignedByte(data, at));
      if (!keepsWords(oldLength, length) || !Probe.isIn(probe, row, header)) {
        break;
      }
      if (length != oldLength) {
        growth += length - oldLength;
        header = Row.header(0, Row.keyLengthIn(header), length);
      }
      long value = Row.shortValue(row, Row.keyLengthIn(header));
      int words = (length + Long.BYTES - 1) >>> 3;
      entry +=
          save(
              row,
              value - row + (long) Long.BYTES * words,
              entry,
              Row.withVersion(header, entry - shift));
      at = Patch.applyWords(data, at + 1, value, words);
    }
    in.seek((int) at);
    undo.addSaved(entry - shift);
    table.liveBytes += growth;
    return from + Probe.count(probes.probe(from), probe);
  }

  /**
   * Does {@link Table#change} for a short key that is plainly new, and otherwise returns {@link
   * Row#NONE}.
   */
  static long tryAdd(Table table, UndoLog undo, long probe, int length) {
    int keyLength = Probe.keyLength(probe);
    if (!Row.isShort(keyLength, length)) {
      return Row.NONE;
    }
    long row = table.rows.tryAdd(probe, Row.shortBytes(keyLength, length));
    if (row != Row.NONE) {
      long version = undo.save(table, row, Row.COMPACT_BYTES, false);
      Native.putLong(row, Row.header(version, keyLength, length));
      table.liveBytes += keyLength + length;
    }
    return row;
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

  /**
   * Copies a short row to its entry in the undo log, and gives it its next header.
   *
   * @param filled where its value ends
   * @return its size
   */
  static long save(long row, long filled, long entry, long header) {
    Native.copyQuad(row, entry);
    Native.putLong(row, header);
    if (filled <= Row.COMPACT_BYTES) {
      return Row.COMPACT_BYTES;
    }
    Native.copyQuad(row + filled - Row.COMPACT_BYTES, entry + filled - Row.COMPACT_BYTES);
    return filled;
  }

  static byte[] room(Output out, int rows) {
    out.reserve(rows * MAX_ENTRY_BYTES);
    return out.array();
  }
}
