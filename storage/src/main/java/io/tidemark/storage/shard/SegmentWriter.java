package io.tidemark.storage.shard;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.table.Cursor;
import io.tidemark.storage.table.Page;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowMap;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Writes a frozen shard as a segment. It holds the shared lock for one block at a time. */
public final class SegmentWriter {
  private static final int WRITE_BYTES = 256 << 10;

  private final Tables tables;
  private final List<Table> contents;
  private final List<Epoch> pins;
  private final Epoch horizon;
  private final Output out = new Output();
  private int frames;

  private long dataBytes;

  SegmentWriter(Tables tables, List<Epoch> pins, Epoch horizon) {
    this.tables = tables;
    this.contents = tables.all();
    this.pins = pins;
    this.horizon = horizon;
  }

  /**
   * Appends the segment, and returns how many bytes of keys and values it stands for.
   *
   * @throws EpochGone if the shard is closed meanwhile
   */
  public long writeTo(Disk.File file) {
    int header = begin(SegmentPart.HEADER);
    out.number(tables.shard);
    pins.forEach(pin -> out.stamp(pin.stamp));
    Frame.end(out.stamp(horizon.stamp), header);
    for (Table table : contents) {
      Scan scan = new Scan(new Cursor(KeyRange.ALL, null), horizon, tables.undo);
      writeBlocks(file, () -> writeRows(table, scan));
      Cursor cursor = new Cursor(KeyRange.ALL, null);
      Page page = new Page();
      writeBlocks(file, () -> writePinnedRows(table, cursor, page));
    }
    Frame.end(out, begin(SegmentPart.END));
    out.drainTo(file);
    return dataBytes;
  }

  private void writeBlocks(Disk.File file, BooleanSupplier block) {
    boolean more;
    do {
      long ticket = tables.beginRead(horizon);
      try {
        more = block.getAsBoolean();
      } finally {
        tables.endRead(ticket);
      }
      if (out.size() >= WRITE_BYTES) {
        out.drainTo(file);
      }
    } while (more);
  }

  private boolean writeRows(Table table, Scan scan) {
    Page page = scan.next(table, Page.MAX_ROWS);
    if (page.size() > 0) {
      int start = beginBlock(SegmentPart.ROWS, table, table.rows);
      for (int i = 0; i < page.size(); i++) {
        writeRow(page.row(i));
      }
      Frame.end(out, start);
    }
    return !scan.isFinished();
  }

  private boolean writePinnedRows(Table table, Cursor cursor, Page page) {
    History history = table.history;
    if (history == null) {
      return false;
    }
    history.rows.collect(cursor, Page.MAX_ROWS, page);
    int start = beginBlock(SegmentPart.PINNED_ROWS, table, history.rows);
    for (int i = 0; i < page.size(); i++) {
      History.forEachPinned(
          page.row(i),
          pins,
          (_, row) -> {
            out.number(History.rank(pins, History.until(row)));
            writeRow(row);
          });
    }
    Frame.end(out, start);
    return cursor.advancePast(page);
  }

  private void writeRow(long row) {
    if (!pins.isEmpty()) {
      out.number(History.rank(pins, Row.version(row)));
    }
    out.bytes(Row.key(row), Row.keyLength(row));
    out.bytes(Row.value(row), Row.valueLength(row));
    dataBytes += Row.dataBytes(row);
  }

  private int beginBlock(SegmentPart part, Table table, RowMap rows) {
    int start = begin(part);
    out.table(table.id).number(rows.size());

    return start;
  }

  private int begin(SegmentPart part) {
    int start = Frame.SEGMENT.begin(out);
    out.number(SegmentPart.BY_CODE.indexOf(part)).number(frames++);
    return start;
  }
}
