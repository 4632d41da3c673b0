package io.tidemark.storage.shard;

import io.tidemark.storage.Holding.Purpose;
import io.tidemark.storage.segment.Directory;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.List;

/** Works out what a shard's bytes are held for. Its caller holds the monitor of the tables. */
record UsageCounter(Tables tables, EpochChain chain) {
  Size measure(long collections) {
    long live = 0;
    long pinned = 0;
    long rows = 0;
    long rowMemory = 0;
    long pinnedMemory = 0;
    boolean partial = false;
    boolean pinsNeedNewestSegment =
        tables.isSpilled() && !chain.unarchivedPins().isEmpty() && !pinsNeedOlderSegments();
    for (Table table : tables.all()) {
      live += table.liveBytes;
      rows += table.rows.size();
      rowMemory += table.rows.bytes();
      partial |= table.isPartial;
      pinned += pinsNeedNewestSegment ? deletedSinceCheckpoint(table) : 0;
      if (table.history != null) {
        pinned += table.history.dataBytes();
        pinnedMemory += table.history.rows.bytes();
      }
    }
    if (pinsNeedOlderSegments()) {
      SegmentStack stack = tables.stack;
      pinned +=
          pinnedOnDisk(stack.dataBytes() - live, stack.oldest().sum(Directory.Part::pinnedBytes));
    }
    double recentShare =
        (double) (chain.head().changes - chain.horizon().changes) / Math.max(1, rows);
    long evictable = (long) (rowMemory * Math.max(0, 1 - recentShare));
    return new Size(live, pinned, rowMemory, evictable, pinnedMemory, partial, collections);
  }

  void addTo(Holdings holdings) {
    long fileBytes = tables.stack.fileBytes();
    for (Table table : tables.all()) {
      fileBytes -= addTo(holdings, table);
    }
    holdings.add(null, Purpose.OBSOLETE_VERSIONS, 0, fileBytes);
    for (Segment archive : tables.stack.separateArchives()) {
      addTo(holdings, archive);
    }
    long undoBytes = tables.undo.heldBytes();
    for (UndoRun run : tables.runsOf(chain.between(chain.horizon().number(), Long.MAX_VALUE))) {
      holdings.add(run.table.id.relation(), Purpose.RECENT_VERSIONS, run.end - run.start, 0);
      undoBytes -= run.end - run.start;
    }
    holdings.add(null, Purpose.RECENT_VERSIONS, undoBytes, 0);
  }

  /** Shares out a table's file bytes as its keys and values are, and returns them. */
  private long addTo(Holdings holdings, Table table) {
    SegmentStack stack = tables.stack;
    RelationId relation = table.id.relation();
    PinnedVersions history = table.history;
    long file = stack.sum(table.id, Directory.Part::fileBytes);
    long data = stack.sum(table.id, Directory.Part::dataBytes);
    long storedForPins = stack.sum(table.id, Directory.Part::pinnedBytes);
    long live = Math.min(table.liveBytes, data - storedForPins);
    long pinned =
        pinsNeedOlderSegments()
            ? pinnedOnDisk(data - live, storedForPins)
            : Math.min(storedForPins, history == null ? 0 : history.dataBytes());
    long liveFile = (long) ((double) live / Math.max(1, data) * file);
    long pinnedFile = (long) ((double) pinned / Math.max(1, data) * file);
    long leaderBytes = table.leaderMemory == null ? 0 : table.leaderMemory.heldBytes();
    holdings.add(relation, Purpose.LIVE_ROWS, table.rows.bytes() + leaderBytes, liveFile);
    holdings.add(
        relation, Purpose.PINNED_VERSIONS, history == null ? 0 : history.rows.bytes(), pinnedFile);
    holdings.add(relation, Purpose.OBSOLETE_VERSIONS, 0, file - liveFile - pinnedFile);
    holdings.add(relation, Purpose.SEGMENT_INDEXES, stack.indexBytes(table.id), 0);
    return file;
  }

  private static void addTo(Holdings holdings, Segment archive) {
    SegmentStack alone = new SegmentStack(List.of(archive));
    Directory directory = archive.directory;
    directory
        .parts()
        .forEach((id, part) ->
            holdings.add(
                id.relation(), Purpose.PINNED_VERSIONS, alone.indexBytes(id), part.fileBytes()));
    holdings.add(
        null,
        Purpose.PINNED_VERSIONS,
        0,
        archive.fileBytes() - directory.sum(Directory.Part::fileBytes));
  }

  private boolean pinsNeedOlderSegments() {
    return tables.isSpilled()
        && chain.unarchivedPins().stream()
            .anyMatch(pin -> pin.number() < tables.stack.newest().horizon().epoch());
  }

  /**
   * A row that is only on disk is deleted without a copy for pins. If it were not counted, a merge
   * would seem to need no room, and be begun and given up for as long as the pin lasts.
   */
  private long deletedSinceCheckpoint(Table table) {
    Directory.Part saved = tables.stack.newest().parts().get(table.id);
    return saved == null ? 0 : Math.max(0, saved.liveBytes() - table.liveBytes);
  }

  /** Only a merge finds out which old versions pins see. Until then, all count that might. */
  private long pinnedOnDisk(long oldBytes, long storedForPins) {
    List<Stamp> pins = tables.stack.oldest().pins();
    long released = pins.stream().filter(pin -> chain.find(pin) == null).count();
    return Math.max(0, oldBytes - storedForPins * released / Math.max(1, pins.size()));
  }
}
