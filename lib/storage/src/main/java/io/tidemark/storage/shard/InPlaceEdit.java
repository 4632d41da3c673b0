package io.tidemark.storage.shard;

import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.lang.foreign.Arena;
import java.util.Arrays;

/**
 * One edit of a table that is all in memory, by a thread that holds the shard's monitor throughout.
 *
 * <p>A row goes to the undo log when it is first opened. From then on readers pass over its value,
 * so the caller changes that without excluding them. In the end each row's difference from its undo
 * entry joins the delta, as if the row had been put.
 */
final class InPlaceEdit implements ValueEditor {
  private static final int MAX_VALUE_BYTES = MAX_WORDS * Long.BYTES;

  /** A length, and a mask and eight bytes for each word. */
  private static final int MAX_CHANGE_BYTES = Varints.MAX_BYTES + MAX_WORDS + MAX_VALUE_BYTES;

  /** The old value of a new row. */
  private static final long ZEROS = Arena.global().allocate(MAX_VALUE_BYTES).address();

  private static final ThreadLocal<long[]> OPENED_OF_THREAD =
      ThreadLocal.withInitial(() -> new long[0]);

  private final Tables tables;
  private final Table table;
  private final Format format;

  /** The rows of this version and later ones are open. */
  private final long firstVersion;

  /** Two addresses for each open row: its own, and that of its old value. */
  private long[] opened = OPENED_OF_THREAD.get();

  private int end;

  InPlaceEdit(Tables tables, Table table, Format format) {
    this.tables = tables;
    this.table = table;
    this.format = format;
    firstVersion = tables.undo.end();
  }

  @Override
  public long[] open(BytesVector keys) {
    if (opened.length < end + 2 * keys.size) {
      opened = Arrays.copyOf(opened, 2 * (end + keys.size));
      OPENED_OF_THREAD.set(opened);
    }
    Probes probes = new Probes(table.rows, keys);
    long[] cells = probes.hints();
    tables.change(
        table.rows,
        probes,
        keys.size,
        (from, to) -> {
          for (int i = openShort(probes, from, to); i < to; i = openShort(probes, i + 1, to)) {
            cells[i] = openAny(probes, i);
          }
        });
    return cells;
  }

  /**
   * Turns hints into cells up to the first that is not its key's short row, and returns its index.
   * Whether a row is open already is hard to predict, so each is copied, and only a first copy kept.
   */
  private int openShort(Probes probes, int from, int to) {
    UndoLog undo = tables.undo;
    long[] hints = probes.hints();
    long[] opened = this.opened;
    byte[] keyData = probes.keys().data;
    int[] keyStarts = probes.keys().starts;
    int[] keyLengths = probes.keys().lengths;
    long limit = undo.limitFor(table);
    long version = undo.end();
    long shift = undo.addressShift();
    int next = end;
    int i = from;
    for (; i < to; i++) {
      long row = hints[i];
      long header = Row.header(row);
      int keyLength = keyLengths[i];
      int length = Row.valueLengthIn(header);
      int bytes = Row.shortBytes(keyLength, length);
      long value = Row.shortValue(row, keyLength);
      if (!Row.isShort(keyLength, length)
          || version + bytes > limit
          || !Row.hasShortKey(row, header, keyData, keyStarts[i], keyLength)
          || !format.matches(Native.getLong(value), length)) {
        break;
      }

      long ifFirst = (Row.versionIn(header) - firstVersion) >> (Long.SIZE - 1);
      long entry = version + shift;
      ShortRows.save(
          row, bytes, entry, header ^ ((header ^ Row.withVersion(header, version)) & ifFirst));
      opened[next] = row;
      opened[next + 1] = entry + value - row;
      next += 2 & (int) ifFirst;
      version += bytes & ifFirst;
      hints[i] = value + (length >>> 3);
    }
    end = next;
    undo.addSaved(version);
    return i;
  }

  private long openAny(Probes probes, int index) {
    long row = probes.find(index);
    if (row == Row.NONE || Row.isDeleted(row)) {
      row = table.change(probes, index, row, format.newWords() * Long.BYTES, tables.undo);
      long value = Row.value(row);
      Native.copyWords(ZEROS, value, format.newWords() * Long.BYTES);
      Native.putLong(value, format.mark());
      opened[end++] = row;
      opened[end++] = ZEROS;
      return value + format.newWords();
    }

    int length = Row.valueLength(row);
    if (length == 0 || !format.matches(Native.getLong(Row.value(row)), length)) {
      return NO_CELL;
    }
    if (Row.version(row) < firstVersion) {
      row = table.change(probes, index, row, length, tables.undo);
      opened[end++] = row;
      opened[end++] = Row.value(tables.undo.entry(Row.version(row)));
    }
    return Row.value(row) + length / Long.BYTES;
  }

  @Override
  public int size() {
    return end / 2;
  }

  @Override
  public void listOpened(BytesVector keys, BytesVector before, BytesVector after) {
    keys.reserve(keys.size + size());
    before.reserve(before.size + size());
    after.reserve(after.size + size());
    for (int i = 0; i < end; i += 2) {
      Row.addKey(opened[i], keys);
      Row.addValue(opened[i], after);
      if (opened[i + 1] == ZEROS) {
        before.addNull();
      } else {
        Row.add(opened[i + 1], Row.valueLength(opened[i]), before);
      }
    }
  }

  /** Appends a run with the rows that differ. */
  void finish(Output delta) {
    tables.changes += size();
    DeltaRun run = DeltaRun.begin();
    for (int i = writeCompact(0, run); i < end; i = writeCompact(i + 2, run)) {
      writeAny(opened[i], opened[i + 1], run);
    }
    run.drainTo(delta, table.id);
  }

  /** Writes rows up to the first that is not compact or has not changed, and returns its place. */
  private int writeCompact(int from, DeltaRun run) {
    long[] opened = this.opened;
    byte[] keysOut = ShortRows.room(run.keys, (end - from) / 2);
    byte[] changesOut = ShortRows.room(run.changes, (end - from) / 2);
    int keyAt = run.keys.size();
    int changeAt = run.changes.size();
    int i = from;
    for (int last = end; i < last; i += 2) {
      long row = opened[i];
      long header = Row.header(row);
      int keyLength = Row.keyLengthIn(header);
      int length = Row.valueLengthIn(header);
      if (keyLength + length > Row.COMPACT_BYTES - Row.HEADER_BYTES) {
        break;
      }
      long old = opened[i + 1];
      long value = Row.shortValue(row, keyLength);
      int lastWord = length - Long.BYTES;
      long first = Native.getLong(value) ^ Native.getLong(old);
      long second =
          (Native.getLong(value + lastWord) ^ Native.getLong(old + lastWord))
              & NativeWords.ifTwo(length);
      if ((first | second) == 0) {
        break;
      }

      changesOut[changeAt] = Varints.small(length);
      changeAt = Patch.writeShort(changesOut, changeAt + 1, length, first, second);
      keysOut[keyAt] = Varints.small(keyLength);
      NativeWords.write(keysOut, keyAt + 1, Native.getLong(row + Row.HEADER_BYTES));
      NativeWords.write(
          keysOut, keyAt + 1 + Long.BYTES, Native.getLong(row + Row.HEADER_BYTES + Long.BYTES));
      keyAt += 1 + keyLength;
    }
    run.keys.rewind(keyAt);
    run.changes.rewind(changeAt);
    run.count += (i - from) / 2;
    return i;
  }

  private static void writeAny(long row, long old, DeltaRun run) {
    int length = Row.valueLength(row);
    Output changes = run.changes;
    changes.reserve(MAX_CHANGE_BYTES);
    int masks = Varints.write(changes.array(), changes.size(), length);
    int patchEnd = Patch.writeWords(changes.array(), masks, old, Row.value(row), length);
    if (patchEnd > masks + length / Long.BYTES) {
      changes.rewind(patchEnd);
      run.keys.bytes(Row.key(row), Row.keyLength(row));
      run.count++;
    }
  }
}
