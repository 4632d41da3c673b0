package io.tidemark.storage.shard;

import io.tidemark.storage.segment.Directory;
import io.tidemark.storage.segment.MergingIterator;
import io.tidemark.storage.segment.RecordReader;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.segment.SegmentWriter;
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

  final EpochState horizon;
  final int mergedCount;

  /** Whether memory will rely on the new segment. */
  final boolean spills;

  private final Tables tables;
  private final SegmentStack stack;
  private final List<EpochState> archived;
  private final VersionWriter versions;
  private final Map<Table, Long> liveBytes = new LinkedHashMap<>();
  private final boolean isFromMemoryAlone;
  private final boolean isArchive;

  /**
   * The caller holds the monitor of the tables.
   *
   * @param isRoomy whether the disk allows the replica to be resident
   * @param archived the pins that go to an archive instead
   * @param isArchive whether the horizon is a pin too, and the segment is to stay for its pins
   */
  Checkpoint(
      ShardState state,
      Reason reason,
      DiskRoom room,
      boolean isRoomy,
      List<EpochState> archived,
      boolean isArchive) {
    this.isArchive = isArchive;
    this.archived = archived;
    tables = state.tables;
    EpochChain chain = state.chain;
    stack = tables.stack.retain();
    horizon = chain.horizon();
    List<EpochState> pins =
        chain.unarchivedPins().stream().filter(pin -> !archived.contains(pin)).toList();
    tables.all().forEach(table -> liveBytes.put(table, table.liveBytes));
    for (UndoRun run : tables.runsOf(chain.between(horizon.number(), Long.MAX_VALUE)).reversed()) {
      liveBytes.replace(run.table, run.liveBytesBefore);
    }
    isFromMemoryAlone =
        !tables.isSpilled()
            || ((reason == Reason.REWRITE || (reason == Reason.TRIM_LOG && isRoomy))
                && pins.isEmpty()
                && tables.all().stream().noneMatch(table -> table.isPartial));
    spills = !isFromMemoryAlone || reason == Reason.SPILL || !isRoomy;
    versions =
        new VersionWriter(
            tables,
            Stream.concat(pins.stream(), Stream.of(horizon)).toList(),
            isFromMemoryAlone ? 0 : tables.diskMark);
    int wanted =
        isFromMemoryAlone || reason == Reason.REWRITE
            ? stack.segments().size()
            : stack.countToMerge(
                estimateNewBytes(), liveBytes.values().stream().mapToLong(bytes -> bytes).sum());
    mergedCount = isFromMemoryAlone ? wanted : countThatFits(wanted, state, room);
  }

  /**
   * A merge that overran the disk would take the store out of service, so it takes fewer. Those
   * leave half of the room, since writes go on meanwhile.
   */
  private int countThatFits(int wanted, ShardState state, DiskRoom room) {
    if (wanted == 0
        || room.fits(state.fileBytesFor(state.wholeBytes()), fileBytesOfNewest(wanted))) {
      return wanted;
    }
    long unsaved = state.unsavedBytes();
    int count = wanted;
    while (count > 0 && !room.fitsRows(2 * (fileBytesOfNewest(count) + unsaved), 0)) {
      count--;
    }
    return count;
  }

  private long fileBytesOfNewest(int count) {
    return stack.segments().stream().limit(count).mapToLong(Segment::fileBytes).sum();
  }

  /** Tells whether the new segment will be the only one. */
  public boolean isWhole() {
    return mergedCount == stack.segments().size();
  }

  /**
   * Writes the segment.
   *
   * @throws EpochGone if the shard is closed meanwhile
   */
  public void writeTo(SegmentWriter.Target target) {
    long after =
        isWhole()
            ? Directory.NOTHING_OLDER
            : stack.segments().get(mergedCount).directory.horizon().epoch();
    SegmentWriter.writeWhole(target, tables.shard, after, versions.stamps, this::writeTables);
  }

  private void writeTables(SegmentWriter writer) {
    liveBytes.forEach((table, bytes) -> {
      if (isFromMemoryAlone || mergedCount == 0) {
        writer.write(table.id, bytes, versions.pagesOf(table));
      } else {
        writer.write(table.id, bytes, merge(table)::writePage);
      }
    });
  }

  /** Tells whether the segment itself is an archive too. */
  public boolean isArchive() {
    return isArchive;
  }

  /** Tells whether an archive is to be written beside the segment. */
  public boolean hasArchive() {
    return !archived.isEmpty();
  }

  /** As {@link #writeTo}, for the archive. */
  public void writeArchiveTo(SegmentWriter.Target target) {
    VersionWriter pinned = new VersionWriter(tables, archived, 0);
    SegmentWriter.writeWhole(
        target,
        tables.shard,
        Directory.NOTHING_OLDER,
        pinned.stamps,
        writer ->
            liveBytes.keySet().forEach(table -> writer.write(table.id, 0, pinned.pagesOf(table))));
  }

  @Override
  public void close() {
    stack.release();
  }

  private long estimateNewBytes() {
    long rows = tables.all().stream().mapToLong(table -> table.rows.size()).sum();
    return Math.min(rows, horizon.changes - tables.changesOnDisk) * USUAL_RECORD_BYTES;
  }

  private MergingIterator merge(Table table) {
    long after = stack.newest().horizon().epoch();
    return new MergingIterator(table.id)
        .add(new RecordReader(versions.blocksOf(table, after), after))
        .addAll(stack.segments().subList(0, mergedCount));
  }
}
