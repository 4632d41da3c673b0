package io.tidemark.storage.shard;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.segment.Directory;
import io.tidemark.storage.segment.Merge;
import io.tidemark.storage.segment.RecordWriter;
import io.tidemark.storage.segment.Records;
import io.tidemark.storage.segment.SegmentWriter;
import io.tidemark.storage.segment.Stack;
import io.tidemark.storage.table.Cursor;
import io.tidemark.storage.table.Page;
import io.tidemark.storage.table.Row;
import io.tidemark.types.Stamp;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Writes a frozen shard as a new segment: all of it from memory, or else the changes since its
 * newest segment, merged with some of those. It holds the shared lock for one page at a time.
 */
public final class Checkpoint implements AutoCloseable {
  /** Why a checkpoint is written. */
  public enum Reason {
    /** So that the log before it can be deleted. */
    TRIM_LOG,
    /** So that one sound segment without obsolete versions replaces all others. */
    REWRITE,
    /** So that pinned versions and rows can leave memory. */
    SPILL
  }

  private static final int USUAL_RECORD_BYTES = 32;

  final Epoch horizon;
  final int mergedCount;

  /** Whether memory will rely on the new segment. */
  final boolean spills;

  private final Tables tables;
  private final Stack stack;
  private final List<Epoch> pins;
  private final List<Stamp> stamps;
  private final Map<Table, Long> liveBytes = new LinkedHashMap<>();
  private final boolean isFromMemoryAlone;

  /** Versions from this one on are not in the segments that are read or kept. */
  private final long firstNewVersion;

  /** The caller holds the monitor of the tables. */
  Checkpoint(Tables tables, Chain chain, Reason reason) {
    this.tables = tables;
    stack = tables.stack.retain();
    horizon = chain.horizon();
    pins = chain.pins();
    stamps = Stream.concat(pins.stream(), Stream.of(horizon)).map(Epoch::stamp).toList();
    tables.all().forEach(table -> liveBytes.put(table, table.liveBytes));
    for (UndoRun run : tables.runsOf(chain.between(horizon.number(), Long.MAX_VALUE)).reversed()) {
      liveBytes.replace(run.table, run.liveBytesBefore);
    }
    isFromMemoryAlone =
        !tables.isSpilled()
            || (reason != Reason.SPILL
                && pins.isEmpty()
                && tables.all().stream().noneMatch(table -> table.isPartial));
    spills = !isFromMemoryAlone || reason == Reason.SPILL;
    firstNewVersion = isFromMemoryAlone ? 0 : tables.diskMark;
    mergedCount =
        isFromMemoryAlone || reason == Reason.REWRITE
            ? stack.segments().size()
            : stack.countToMerge(
                estimateNewBytes(), liveBytes.values().stream().mapToLong(bytes -> bytes).sum());
  }

  /** Tells whether the new segment will be the only one. */
  public boolean isWhole() {
    return mergedCount == stack.segments().size();
  }

  /**
   * Appends the segment.
   *
   * @throws EpochGone if the shard is closed meanwhile
   */
  public void writeTo(Disk.File file) {
    long after =
        isWhole()
            ? Directory.NOTHING_OLDER
            : stack.segments().get(mergedCount).directory.horizon().epoch();
    SegmentWriter writer = new SegmentWriter(file, tables.shard, after, stamps);
    liveBytes.forEach((table, bytes) -> {
      Scan scan = new Scan(new Cursor(KeyRange.ALL, null), horizon, tables);
      if (isFromMemoryAlone || mergedCount == 0) {
        writer.write(table.id, bytes, records -> writePage(table, scan, records));
      } else {
        writer.write(table.id, bytes, merge(table, scan)::writePage);
      }
    });
    writer.finish();
  }

  @Override
  public void close() {
    stack.release();
  }

  private long estimateNewBytes() {
    long rows = tables.all().stream().mapToLong(table -> table.rows.size()).sum();
    return Math.min(rows, horizon.changes - tables.changesOnDisk) * USUAL_RECORD_BYTES;
  }

  private Merge merge(Table table, Scan scan) {
    long after = stack.newest().horizon().epoch();
    Output page = new Output();
    RecordWriter records = new RecordWriter(page, after, stamps, () -> {});
    Records.Blocks memory =
        () -> {
          if (scan.isFinished()) {
            return null;
          }
          page.clear();
          writePage(table, scan, records);
          return page.read();
        };
    return new Merge(table.id)
        .add(new Records(memory, after))
        .addAll(stack.segments().subList(0, mergedCount));
  }

  private boolean writePage(Table table, Scan scan, RecordWriter records) {
    long ticket = tables.beginRead(horizon);
    try {
      History history = table.history;
      if (history != null) {
        scan.nextVersions(table, history, (recent, older) -> write(recent, older, records));
      } else {
        Page page = scan.next(table, Page.MAX_ROWS);
        for (int i = 0; i < page.size(); i++) {
          write(page.row(i), Row.NONE, records);
        }
      }
      return !scan.isFinished();
    } finally {
      tables.endRead(ticket);
    }
  }

  private void write(long recent, long history, RecordWriter records) {
    boolean isNew = recent != Row.NONE && Row.version(recent) >= firstNewVersion;
    if (!isNew && history == Row.NONE) {
      return;
    }
    records.begin(isNew ? recent : history);
    if (isNew) {
      records.add(firstToSee(Row.version(recent)), recent);
    }
    for (long row = history; row != Row.NONE; row = History.older(row)) {
      // An epoch that falls between two kept versions saw a tombstone, which has been collected.
      records.addDeletion(firstToSee(History.until(row)));
      records.add(firstToSee(Row.version(row)), row);
    }
    records.end();
  }

  private long firstToSee(long version) {
    return stamps.get(History.rank(pins, version)).epoch();
  }
}
