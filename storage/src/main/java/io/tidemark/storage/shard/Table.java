package io.tidemark.storage.shard;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Words;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowMap;
import org.jspecify.annotations.Nullable;

/** One table's newest rows, tombstones included, and the older ones that pins keep. */
final class Table {
  final TableId id;
  RowMap rows;
  @Nullable History history;

  /** Bytes of the newest keys and values. */
  long liveBytes;

  /** Set when its memory is freed. The undo log may still have runs that name it. */
  boolean dropped;

  /** Set while some of its rows may be only in the segments. */
  boolean isPartial;

  /** Set when it is about to be made whole, from when on no row changes without being read. */
  boolean awaitsLoad;

  /** The last change to a row that was neither in memory nor read from disk. */
  long lastBlindVersion;

  /** About how many tombstones are left for the next checkpoint to make useless. */
  long keptTombstones;

  Table(Memory memory, TableId id) {
    this.id = id;
    this.rows = new RowMap(memory, id, 0);
  }

  /**
   * Gives a key a new version, and returns its row. That still has the old value, as far as it
   * fits.
   *
   * @param old the row of the key with that index, if it has one
   */
  long change(Probes probes, int index, long old, int valueLength, UndoLog undo) {
    int oldLength = old == Row.NONE ? Row.DELETED : Row.valueLength(old);
    if ((oldLength | valueLength) < 0 || Words.padded(oldLength) != Words.padded(valueLength)) {
      return reshape(probes.keyAt(index), old, valueLength, undo);
    }
    Row.setVersion(old, undo.save(this, old, Row.bytes(old), false));
    Row.setValueLength(old, valueLength);
    liveBytes += valueLength - oldLength;
    return old;
  }

  /** As {@link #change}, for a row that comes, goes or takes a cell of another size. */
  private long reshape(Key key, long old, int valueLength, UndoLog undo) {
    int slot = rows.seek(key);
    int bytes = Row.bytes(key.length(), valueLength);
    long row = old == Row.NONE ? rows.add(slot, key, bytes) : old;
    int oldBytes = Row.bytes(row);
    long version = undo.save(this, row, oldBytes, valueLength == Row.DELETED);
    liveBytes -= Row.dataBytes(row);
    if (oldBytes != bytes && old != Row.NONE) {
      row = rows.move(slot, key, bytes);
      Native.copyWords(undo.entry(version), row, Math.min(oldBytes, bytes));
    }
    Row.setVersion(row, version);
    Row.setValueLength(row, valueLength);
    liveBytes += Row.dataBytes(row);
    return row;
  }

  /** Puts back an entry of the undo log. The caller puts back the count of live bytes. */
  void restore(int slot, Key key, long entry) {
    Row.copy(entry, rows.move(slot, key, Row.bytes(entry)));
  }

  void free() {
    dropped = true;
    rows.free();
    if (history != null) {
      history.rows.free();
    }
  }
}
