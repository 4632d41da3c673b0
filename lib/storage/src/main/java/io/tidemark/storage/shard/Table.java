package io.tidemark.storage.shard;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.LeaderMemory;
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

  /** Spares a search the look at the id. */
  final boolean isOrdered;

  RowMap rows;
  @Nullable PinnedVersions history;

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

  @Nullable LeaderMemory leaderMemory;

  Table(Memory memory, TableId id) {
    this.id = id;
    this.isOrdered = id.ordered();
    this.rows = new RowMap(memory, id, 0);
  }

  /**
   * Gives a key a new version, and returns its row. That still has the old value, as far as it
   * fits.
   *
   * @param old what {@link Probes#find} has just returned for the key with that index
   */
  long change(Probes probes, int index, long old, int valueLength, UndoLog undo) {
    if (old == Row.NONE) {
      return reshape(probes.missedKey(), probes.missedSlot(), valueLength, undo);
    }
    int keyLength = Row.keyLength(old);
    int oldLength = Row.valueLength(old);
    int bytes = Row.bytes(keyLength, oldLength);
    if (bytes != Row.bytes(keyLength, valueLength)) {
      Key key = probes.keyAt(index);
      return reshape(key, rows.seek(key), valueLength, undo);
    }
    Row.setVersion(old, undo.save(this, old, bytes, valueLength == Row.DELETED));
    Row.setValueLength(old, valueLength);
    liveBytes += Row.dataBytes(keyLength, valueLength) - Row.dataBytes(keyLength, oldLength);
    return old;
  }

  /** As {@link #change}, for a row that comes, goes or takes a cell of another size. */
  private long reshape(Key key, int slot, int valueLength, UndoLog undo) {
    int bytes = Row.bytes(key.length(), valueLength);
    long row = slot < 0 ? rows.add(slot, key, bytes) : rows.row(slot);
    int oldLength = slot < 0 ? Row.DELETED : Row.valueLength(row);
    int oldBytes = Row.bytes(key.length(), oldLength);
    long version = undo.save(this, row, oldBytes, valueLength == Row.DELETED);
    boolean moves = oldBytes != bytes && slot >= 0;
    if (moves) {
      row = rows.move(slot, key, bytes);
    }
    Row.setVersion(row, version);
    Row.setValueLength(row, valueLength);
    if (moves) {
      int keptBytes = NativeWords.padded(Math.min(oldLength, valueLength));
      Native.copyWords(Row.value(undo.entry(version)), Row.value(row), keptBytes);
    }
    liveBytes += Row.dataBytes(key.length(), valueLength) - Row.dataBytes(key.length(), oldLength);
    return row;
  }

  /** Puts back an entry of the undo log. The caller puts back the count of live bytes. */
  void restore(int slot, Key key, long entry) {
    Row.copy(entry, rows.move(slot, key, Row.bytes(entry)));
  }

  void discardLeaderMemory() {
    if (leaderMemory != null) {
      leaderMemory.discard();
      leaderMemory = null;
    }
  }

  void free() {
    dropped = true;
    discardLeaderMemory();
    rows.free();
    if (history != null) {
      history.rows.free();
    }
  }
}
