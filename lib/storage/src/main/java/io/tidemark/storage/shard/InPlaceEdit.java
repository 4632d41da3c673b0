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
  private static final int MAX_CHANGE_BYTES = 1 + MAX_WORDS + MAX_VALUE_BYTES;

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
    Probes probes = Probes.borrow(table.rows, keys);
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
   * Whether a row is open already is hard to predict, so each is copied, and only a first copy
   * kept.
   */
  private int openShort(Probes probes, int from, int to) {
    UndoLog undo = tables.undo;
    long[] hints = probes.hints();
    long[] opened = this.opened;
    long[] keyWords = probes.keyWords();
    Format format = this.format;
    long shift = undo.addressShift();
    long entry = undo.end() + shift;
    long limit = undo.limitFor(table) + shift;
    int next = end;
    int i = from;
    for (; i < to; i++) {
      long row = hints[i];
      long header = Row.header(row);
      int length = Row.valueLengthIn(header);
      if (((length - 1) & -Row.MAX_SHORT_VALUE) != 0 || !Probes.holds(row, header, keyWords, i)) {
        break;
      }
      long value = Row.shortValue(row, Row.keyLengthIn(header));
      int bytes = Math.max(Row.COMPACT_BYTES, (int) (value - row) + length);
      if (entry + bytes > limit || !format.matches(Native.getLong(value), length)) {
        break;
      }

      hints[i] = value + (length >>> 3);
      opened[next] = row;
      opened[next + 1] = entry + value - row;
      long ifFirst = (Row.versionIn(header) - firstVersion) >> (Long.SIZE - 1);
      next += 2 & (int) ifFirst;
      long change = (header ^ Row.withVersion(header, entry - shift)) & ifFirst;
      ShortRows.save(row, bytes, entry, header ^ change);
      entry += bytes & ifFirst;
    }
    end = next;
    undo.addSaved(entry - shift);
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
    int changed = writeChanges(run.changes);
    for (int i = writeKeys(0, changed, run.keys);
        i < changed;
        i = writeKeys(i + 1, changed, run.keys)) {
      run.keys.bytes(Row.key(opened[i]), Row.keyLength(opened[i]));
    }
    run.count = changed;
    run.drainTo(delta, table.id);
  }

  /** Returns how many rows have changed, and lists only those in {@link #opened}. */
  private int writeChanges(Output out) {
    out.reserve(size() * MAX_CHANGE_BYTES);
    long[] opened = this.opened;
    byte[] data = out.array();
    int at = out.size();
    int changed = 0;
    for (int i = 0, last = end; i < last; i += 2) {
      long row = opened[i];
      long header = Row.header(row);
      int keyLength = Row.keyLengthIn(header);
      int length = Row.valueLengthIn(header);
      long value = keyLength <= Row.MAX_SHORT_KEY ? Row.shortValue(row, keyLength) : Row.value(row);
      opened[changed] = row;
      data[at] = Varints.small(length);
      int endIfEqual = at + 1 + (length >>> 3);
      int patchEnd = Patch.writeWords(data, at + 1, opened[i + 1], value, length);
      if (patchEnd != endIfEqual) {
        at = patchEnd;
        changed++;
      }
    }
    out.rewind(at);
    return changed;
  }

  /** Writes keys up to the first that is not short, and returns its index. */
  private int writeKeys(int from, int to, Output out) {
    long[] rows = opened;
    byte[] data = ShortRows.room(out, to - from);
    int at = out.size();
    int i = from;
    for (; i < to; i++) {
      int length = Row.keyLengthIn(Row.header(rows[i]));
      if (length > Row.MAX_SHORT_KEY) {
        break;
      }
      data[at] = Varints.small(length);
      NativeWords.loadShort(rows[i] + Row.HEADER_BYTES, length, data, at + 1);
      at += 1 + length;
    }
    out.rewind(at);
    return i;
  }
}
