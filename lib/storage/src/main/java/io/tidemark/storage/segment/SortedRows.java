package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes a whole segment of one epoch, from rows that come table by table in scan order. */
public final class SortedRows {
  private final SegmentWriter writer;
  private final Set<TableId> begun = new HashSet<>();
  private @Nullable OpenTable open;

  public SortedRows(SegmentWriter.Target target, int shard, Stamp stamp) {
    writer = new SegmentWriter(target, shard, Directory.NOTHING_OLDER, List.of(stamp));
  }

  /** Throws an {@link IllegalArgumentException} at a row that is out of order. */
  public void add(TableId table, BytesVector keys, BytesVector values) {
    if (keys.size == 0) {
      return;
    }
    if (open == null || !open.table.equals(table)) {
      endTable();
      if (!begun.add(table)) {
        throw outOfOrder(table);
      }
      open = new OpenTable(table);
    }
    open.add(keys, values);
  }

  public void finish() {
    endTable();
    writer.finish();
  }

  private void endTable() {
    if (open != null) {
      writer.endTable(open.table, open.records, open.liveBytes);
    }
  }

  private static IllegalArgumentException outOfOrder(TableId table) {
    return new IllegalArgumentException("the rows of " + table + " are not in scan order");
  }

  private final class OpenTable {
    private final TableId table;
    private final Comparator<byte[]> order;
    private final RecordWriter records = writer.beginTable();
    private byte @Nullable [] previous;
    private long liveBytes;

    OpenTable(TableId table) {
      this.table = table;
      order = ScanOrder.of(table);
    }

    void add(BytesVector keys, BytesVector values) {
      for (int i = 0; i < keys.size; i++) {
        byte[] key = keys.bytes(i);
        // Lookups would silently miss a row that is out of place.
        if (previous != null && order.compare(previous, key) >= 0) {
          throw outOfOrder(table);
        }
        previous = key;
        records.begin(key, 0, key.length);
        records.add(0, values.data, values.starts[i], values.lengths[i]);
        records.end();
        liveBytes += key.length + values.lengths[i];
        writer.writeIfFull(table, records);
      }
    }
  }
}
