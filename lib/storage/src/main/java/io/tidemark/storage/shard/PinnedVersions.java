package io.tidemark.storage.shard;

import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowMap;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * The versions of one table's rows that have left the undo log and that only pins see. The map
 * leads to a key's newest such version. Each is a row with two more words: the version that
 * replaced it, and the address of the key's next older one.
 */
final class PinnedVersions {
  private static final int TRAILER_BYTES = 2 * Long.BYTES;

  final RowMap rows;

  /** Bytes of keys and values, by the newest pin that saw them when they were added. */
  private final NavigableMap<Long, long[]> bytesByPin = new TreeMap<>();

  private long[] lastCharge = {0};
  private long lastPin = -1;
  private long dataBytes;

  PinnedVersions(Memory memory, TableId table) {
    rows = new RowMap(memory, table, 0);
  }

  /** Returns the version that the mark sees, given the newest of its key. */
  static long visible(long newest, long mark) {
    long row = newest;
    while (row != Row.NONE && Row.version(row) >= mark) {
      row = older(row);
    }
    return row != Row.NONE && mark <= until(row) ? row : Row.NONE;
  }

  static long until(long row) {
    return Native.getLong(row + Row.bytes(row));
  }

  /** Hands over a key's versions, oldest first, each with the newest of the pins that sees it. */
  private static void forEachPinned(
      long newest, List<EpochState> pins, ObjLongConsumer<EpochState> action) {
    long[] versions = {newest};
    int count = 1;
    for (long row = older(newest); row != Row.NONE; row = older(row)) {
      versions = count < versions.length ? versions : Arrays.copyOf(versions, count * 2);
      versions[count++] = row;
    }
    while (count > 0) {
      long row = versions[--count];
      int seeing = rank(pins, until(row));
      if (seeing > rank(pins, Row.version(row))) {
        action.accept(pins.get(seeing - 1), row);
      }
    }
  }

  /** Returns how many of the pins are too old to see the version. */
  static int rank(List<EpochState> pins, long version) {
    int rank = 0;
    while (rank < pins.size() && pins.get(rank).mark <= version) {
      rank++;
    }
    return rank;
  }

  long find(Key key, long mark) {
    int slot = rows.seek(key);
    return slot < 0 ? Row.NONE : visible(rows.row(slot), mark);
  }

  /** Adds a copy of a row or tombstone as its key's newest version. */
  void addReplica(int slot, Key key, long source, long until, EpochState newestPin) {
    int bytes = Row.bytes(source);

    long older = slot < 0 ? Row.NONE : rows.row(slot);
    long row =
        slot < 0
            ? rows.add(slot, key, bytes + TRAILER_BYTES)
            : rows.shadow(slot, key, bytes + TRAILER_BYTES);
    Row.copy(source, row);
    Native.putLong(row + bytes, until);
    Native.putLong(row + bytes + Long.BYTES, older);
    if (newestPin.number() != lastPin) {
      lastPin = newestPin.number();
      lastCharge = bytesByPin.computeIfAbsent(lastPin, _ -> new long[1]);
    }
    lastCharge[0] += Row.dataBytes(row);
    dataBytes += Row.dataBytes(row);
  }

  long dataBytes() {
    return dataBytes;
  }

  boolean isSeenBy(List<EpochState> pins) {
    return !pins.isEmpty()
        && !bytesByPin.isEmpty()
        && pins.getFirst().number() <= bytesByPin.lastKey();
  }

  /** Tells whether a quarter of it was kept for pins that have since been released. */
  boolean isStale(List<EpochState> pins) {
    long held = 0;
    for (EpochState pin : pins) {
      long[] bytes = bytesByPin.get(pin.number());
      held += bytes == null ? 0 : bytes[0];
    }
    return held * 4 < dataBytes * 3;
  }

  /** Copies the versions that the pins see into an empty history. */
  void copyTo(PinnedVersions kept, List<EpochState> pins) {
    Key key = rows.newKey();
    ObjLongConsumer<EpochState> keep =
        (pin, row) -> kept.addReplica(kept.rows.seek(key.setFrom(row)), key, row, until(row), pin);
    rows.forEach(newest -> forEachPinned(newest, pins, keep));
  }

  static long older(long row) {
    return Native.getLong(row + Row.bytes(row) + Long.BYTES);
  }
}
