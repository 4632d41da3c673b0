package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes a whole segment, from rows that come table by table in scan order. It holds one epoch, and
 * may hold an earlier one as a pin.
 */
public final class SortedRows {
  private final SegmentWriter writer;
  private final Set<TableId> begun = new HashSet<>();
  private final long lastEpoch;
  private @Nullable OpenTable open;

  public SortedRows(SegmentWriter.Target target, int shard, List<Stamp> stamps) {
    writer = new SegmentWriter(target, shard, Directory.NOTHING_OLDER, stamps);
    lastEpoch = stamps.getLast().epoch();
  }

  /** Throws an {@link IllegalArgumentException} at a row that is out of order. */
  public void add(
      TableId table, BytesVector keys, BytesVector values, @Nullable BytesVector earlier) {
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
    open.add(keys, values, earlier);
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

    void add(BytesVector keys, BytesVector values, @Nullable BytesVector earlier) {
      for (int i = 0; i < keys.size; i++) {
        byte[] key = keys.bytes(i);
        // Lookups would silently miss a row that is out of place.
        if (previous != null && order.compare(previous, key) >= 0) {
          throw outOfOrder(table);
        }
        previous = key;
        records.begin(key, 0, key.length);
        if (earlier == null || areSame(values, earlier, i)) {
          addVersion(0, values, i);
        } else {
          addVersion(lastEpoch, values, i);
          addVersion(0, earlier, i);
        }
        records.end();
        liveBytes += values.isNull(i) ? 0 : key.length + values.lengths[i];
        writer.writeIfFull(table, records);
      }
    }

    private static boolean areSame(BytesVector some, BytesVector others, int row) {
      return !some.isNull(row)
          && !others.isNull(row)
          && Arrays.equals(some.bytes(row), others.bytes(row));
    }

    private void addVersion(long since, BytesVector values, int row) {
      if (values.isNull(row)) {
        records.addDeletion(since);
      } else {
        records.add(since, values.data, values.starts[row], values.lengths[row]);
      }
    }
  }
}
