package io.tidemark.storage.shard;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.memory.FifoMemory;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows as they were before each change. A row's version is the position of the entry that its last
 * change made, so one number both dates the row and leads to its past.
 */
final class UndoLog {
  /** Leaves the positions below for the versions of rows that were loaded from a segment. */
  private static final long START = 1L << 32;

  /** Over a year of changes as fast as one shard can take them. */
  private static final long MAX_RUN_START = Row.MAX_VERSION - Integer.MAX_VALUE;

  private final FifoMemory tape;
  private List<UndoRun> openRuns = new ArrayList<>();
  private @Nullable UndoRun lastRun;

  /** The horizon's mark. The entries before it are gone. */
  private long start;

  UndoLog(Memory memory, long horizonMark) {
    tape = new FifoMemory(memory, START);
    start = horizonMark;
  }

  /** Saves a row that is about to change, and returns its next version. */
  long save(Table table, long row, int bytes, boolean deletes) {
    long position = tape.append(bytes);
    Native.copyWords(row, tape.addressOfLast(position), bytes);
    UndoRun run = lastRun;
    if (run == null || run.table != table || run.end != position) {
      if (position > MAX_RUN_START) {
        throw new StorageFailure(
            "this copy has used up its versions, and must be opened again", null);
      }
      run = new UndoRun(table, position);
      openRuns.add(run);
      lastRun = run;
    }
    run.end += bytes;
    if (deletes) {
      run.addDeletion(position);
    }
    return position;
  }

  /** Returns up to where a caller may itself save rows of the table, from {@link #end} on. */
  long limitFor(Table table) {
    UndoRun run = lastRun;
    return run != null && run.table == table && run.end == tape.end() ? run.end + tape.room() : 0;
  }

  /** Returns how many of so many short rows are sure to fit there. */
  int roomFor(Table table, int rows) {
    return Math.clamp((limitFor(table) - end()) / Row.MAX_SHORT_BYTES, 0, rows);
  }

  /** Fetches the room for so many compact rows, since a store that misses holds up all others. */
  void prefetch(int rows) {
    tape.prefetchRoom(rows * Row.COMPACT_BYTES);
  }

  /** Returns what turns a position in that room into an address. */
  long addressShift() {
    return tape.addressOfLast(0);
  }

  /** Takes in what the caller has saved there, up to a position. */
  void addSaved(long end) {
    UndoRun run = lastRun;
    if (run != null && end > tape.end()) {
      var _ = tape.append((int) (end - tape.end()));
      run.end = end;
    }
  }

  long entry(long position) {
    return tape.address(position);
  }

  /** Returns the row or tombstone that the mark sees, or none if it is no longer in this log. */
  long visible(long row, long mark) {
    for (long version = Row.version(row); version >= mark; version = Row.version(row)) {
      if (version < start) {
        return Row.NONE;
      }
      row = entry(version);
    }
    return row;
  }

  /** Returns the positions of the run's entries with versions from one up to before a mark. */
  long[] versionsIn(UndoRun run, long first, long mark, boolean withTombstones) {

    long[] positions = new long[(int) ((run.end - run.start) / Row.COMPACT_BYTES)];
    int count = 0;
    for (long position = run.start; position < run.end; ) {
      long entry = entry(position);
      positions[count] = position;
      long version = Row.version(entry);
      count +=
          version >= first && version < mark && (withTombstones || !Row.isDeleted(entry)) ? 1 : 0;
      position += Row.bytes(entry);
    }
    return Arrays.copyOf(positions, count);
  }

  long start() {
    return start;
  }

  long end() {
    return tape.end();
  }

  /** Returns the runs since the last call. */
  List<UndoRun> takeOpenRuns() {
    List<UndoRun> runs = openRuns;
    openRuns = new ArrayList<>();
    lastRun = null;
    return runs;
  }

  List<UndoRun> openRuns() {
    return openRuns;
  }

  long heldBytes() {
    return tape.heldBytes();
  }

  boolean hasOpenRuns() {
    return lastRun != null;
  }

  void trim(long horizonMark) {
    start = horizonMark;
    tape.trim(horizonMark);
  }

  void free() {
    tape.free();
  }
}
