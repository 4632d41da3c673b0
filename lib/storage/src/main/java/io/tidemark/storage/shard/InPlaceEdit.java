package io.tidemark.storage.shard;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Probe;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Objects;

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
    // Among compact rows the few long ones are hot, and are copied whole only the first time.
    long ifLong = table.rows.isMostlyCompact() ? 0 : -1;
    long markMask = format.mask();
    long mark = format.mark();
    long shift = undo.addressShift();
    long entry = undo.end() + shift;
    long next = end;
    Objects.checkFromIndexSize(end, 2 * (to - from), opened.length);
    Objects.checkFromToIndex(from, to, hints.length);
    long i = from;
    for (long probe = probes.probe(from),
            last = probes.probe(from + undo.roomFor(table, to - from));
        probe != last;
        probe += Probe.BYTES) {
      long row = Probe.cell(probe);
      long header = Row.header(row);
      long length = Row.valueLengthIn(header);
      if (((length - Long.BYTES) & ~(Row.MAX_SHORT_VALUE - Long.BYTES)) != 0
          || !Probe.isIn(probe, row, header)) {
        break;
      }
      long offset = Row.shortValue(0, Row.keyLengthIn(header));
      if ((Native.getLong(row + offset) & markMask) != mark) {
        break;
      }
      Native.set(hints, i++, row + offset + (length >>> 3));
      Native.set(opened, next, row);
      Native.set(opened, next + 1, entry + offset);
      long ifFirst = (Row.versionIn(header) - firstVersion) >> (Long.SIZE - 1);
      next -= 2 * ifFirst;
      long change = (header ^ Row.withVersion(header, entry - shift)) & ifFirst;

      entry +=
          ShortRows.save(row, (offset + length) & (ifFirst | ifLong), entry, header ^ change)
              & ifFirst;
    }
    end = (int) next;
    undo.addSaved(entry - shift);
    return (int) i;
  }

  private long openAny(Probes probes, int index) {
    int newLength = format.newWords() * Long.BYTES;
    long row = ShortRows.tryAdd(table, tables.undo, probes.probe(index), newLength);
    if (row != Row.NONE) {
      return openNew(row);
    }
    row = probes.find(index);
    if (row == Row.NONE || Row.isDeleted(row)) {
      return openNew(table.change(probes, index, row, newLength, tables.undo));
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

  private long openNew(long row) {
    long value = Row.value(row);
    Native.copyWords(ZEROS, value, format.newWords() * Long.BYTES);
    Native.putLong(value, format.mark());
    opened[end++] = row;
    opened[end++] = ZEROS;
    return value + format.newWords();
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
    long at = out.size();
    Objects.checkFromIndexSize(at, (long) size() * MAX_CHANGE_BYTES, data.length);
    long changed = 0;
    for (long i = 0, last = Objects.checkIndex(end, opened.length + 1); i != last; i += 2) {
      long row = Native.get(opened, i);
      long old = Native.get(opened, i + 1);
      long header = Row.header(row);
      int keyLength = Row.keyLengthIn(header);
      int length = Row.valueLengthIn(header);
      long value = keyLength <= Row.MAX_SHORT_KEY ? Row.shortValue(row, keyLength) : Row.value(row);
      Native.set(opened, changed, row);
      Native.putByte(data, at, Varints.small(length));
      long patchEnd = Patch.writeWords(data, at + 1, old, value, length >>> 3);
      if (patchEnd != at + 1 + (length >>> 3)) {
        at = patchEnd;
        changed++;
      }
    }
    out.rewind((int) at);
    return (int) changed;
  }

  /** Writes keys up to the first that is not short, and returns its index. */
  private int writeKeys(int from, int to, Output out) {
    long[] rows = opened;
    byte[] data = requireNonNull(ShortRows.room(out, to - from));
    long at = out.size();
    int i = from;
    for (; i < to; i++) {
      long row = rows[i];
      int length = Row.keyLengthIn(Row.header(row));
      if (length > Row.MAX_SHORT_KEY) {
        break;
      }
      at = NativeWords.putShort(row + Row.HEADER_BYTES, length, data, at);
    }
    out.rewind((int) at);
    return i;
  }
}
