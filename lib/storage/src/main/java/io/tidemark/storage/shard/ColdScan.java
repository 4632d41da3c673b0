package io.tidemark.storage.shard;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.segment.MergingIterator;
import io.tidemark.storage.segment.RecordReader;
import io.tidemark.storage.segment.RecordWriter;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.RowPage;
import io.tidemark.storage.table.ScanPosition;
import io.tidemark.types.BytesVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans a table whose rows are partly in memory and partly in one stack of segments. */
final class ColdScan {
  private final Tables tables;
  private final SegmentStack stack;
  private final TableId id;
  private final EpochState epoch;
  private final ScanPosition start;
  private final ScanPosition inMemory;
  private final Scan scan;
  private final Output page = new Output();
  private final RecordWriter records;
  private int pageRows;
  private boolean stackChanged;

  ColdScan(Tables tables, SegmentStack stack, TableId id, EpochState epoch, ScanPosition start) {
    this.tables = tables;
    this.stack = stack;
    this.id = id;
    this.epoch = epoch;
    this.start = start;
    this.inMemory = start.copy();
    this.scan = new Scan(inMemory, epoch, tables);
    this.records = new RecordWriter(page, epoch.number() - 1, List.of(epoch.stamp), () -> {});
  }

  /**
   * Appends up to this many rows. Returns false if it stopped early because rows may have left
   * memory for a newer stack, with which the caller must go on.
   */
  boolean append(int limit, boolean mayBlock, BytesVector keys, BytesVector values) {
    pageRows = Math.min(limit, RowPage.MAX_ROWS);
    Key from = start.firstKey(id);
    MergingIterator merge =
        new MergingIterator(id)
            .add(new RecordReader(() -> readMemory(mayBlock), 0))
            .addFrom(stack, epoch.number(), from, mayBlock);
    boolean started = from == null;
    for (int count = 0; count < limit && merge.next() && !stackChanged; ) {
      Key key = merge.key();
      if (start.endsBefore(key)) {
        break;
      }
      started = started || start.admits(key, requireNonNull(from), id.ordered());
      count += started && merge.append(epoch.number(), keys, values) ? 1 : 0;
    }
    return !stackChanged;
  }

  private @Nullable Input readMemory(boolean mayBlock) {
    if (scan.isFinished() || stack == epoch.archive) {
      return null;
    }
    long ticket = tables.beginRead(epoch, mayBlock);
    try {
      Table table = tables.find(id);
      if (table == null || tables.stack != stack || epoch.archive != null) {
        stackChanged = true;
        return null;
      }
      RowPage rows = scan.next(table, pageRows);
      pageRows = Math.min(2 * pageRows, RowPage.MAX_ROWS);
      page.clear();
      for (int i = 0; i < rows.size(); i++) {
        records.write(rows.row(i));
      }
      // The merge reads on until it has a key. An old epoch may see no row in memory at all, and
      // each page of its scan would then walk through them all.
      if (rows.size() == 0 && !scan.isFinished()) {
        records.writeOlder(requireNonNull(inMemory.lastKey()));
      }
      return page.read();
    } finally {
      tables.endRead(ticket);
    }
  }
}
