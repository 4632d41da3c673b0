package io.tidemark.storage.shard;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.segment.RecordReader;
import io.tidemark.storage.segment.RecordWriter;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowPage;
import io.tidemark.storage.table.ScanPosition;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.function.Predicate;

/**
 * Turns the versions in memory that some epochs see into records. It holds the shared lock for one
 * page at a time.
 */
final class VersionWriter {
  final List<Stamp> stamps;
  private final Tables tables;
  private final List<EpochState> epochs;
  private final long firstNewVersion;

  /**
   * Serves these epochs, oldest first, of which none is after the horizon.
   *
   * @param firstNewVersion earlier versions are in the segments that are read or kept
   */
  VersionWriter(Tables tables, List<EpochState> epochs, long firstNewVersion) {
    this.tables = tables;
    this.epochs = epochs;
    this.stamps = epochs.stream().map(EpochState::stamp).toList();
    this.firstNewVersion = firstNewVersion;
  }

  /** Returns a call that writes the table's next page, and tells whether more may follow. */
  Predicate<RecordWriter> pagesOf(Table table) {
    Scan scan = newScan();
    return records -> writePage(table, scan, records);
  }

  /** Returns the table's records as those of a segment that follows an epoch. */
  RecordReader.Blocks blocksOf(Table table, long after) {
    Scan scan = newScan();
    Output page = new Output();
    RecordWriter records = new RecordWriter(page, after, stamps, () -> {});
    return () -> {
      if (scan.isFinished()) {
        return null;
      }
      page.clear();
      writePage(table, scan, records);
      return page.read();
    };
  }

  private Scan newScan() {
    return new Scan(new ScanPosition(KeyRange.ALL, null), epochs.getLast(), tables);
  }

  private boolean writePage(Table table, Scan scan, RecordWriter records) {
    long ticket = tables.beginRead(epochs.getLast());
    try {
      PinnedVersions history = table.history;
      if (history != null) {
        scan.nextVersions(table, history, (recent, older) -> write(recent, older, records));
      } else {
        RowPage page = scan.next(table, Integer.MAX_VALUE);
        long oldestMark = epochs.getFirst().mark;
        for (int i = records.writeShort(page, 0, firstNewVersion, oldestMark);
            i < page.size();
            i = records.writeShort(page, i + 1, firstNewVersion, oldestMark)) {
          long row = page.row(i);
          if (Row.version(row) >= oldestMark) {
            write(row, Row.NONE, records);
          } else if (Row.version(row) >= firstNewVersion) {
            records.write(row);
          }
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
    for (long row = history; row != Row.NONE; row = PinnedVersions.older(row)) {
      // An epoch that falls between two kept versions saw a tombstone, which has been collected.
      records.addDeletion(firstToSee(PinnedVersions.until(row)));
      records.add(firstToSee(Row.version(row)), row);
    }
    records.end();
  }

  private long firstToSee(long version) {
    int rank = PinnedVersions.rank(epochs, version);
    return rank < stamps.size() ? stamps.get(rank).epoch() : Long.MAX_VALUE;
  }
}
