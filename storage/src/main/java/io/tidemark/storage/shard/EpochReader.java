package io.tidemark.storage.shard;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Cursor;
import io.tidemark.storage.table.Page;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import org.jspecify.annotations.Nullable;

/** Reads the tables as one epoch sees them. Safe from any thread. */
class EpochReader implements ShardReader {
  final Tables tables;
  private final Epoch epoch;

  EpochReader(Tables tables, Epoch epoch) {
    this.tables = tables;
    this.epoch = epoch;
  }

  @Override
  public void get(TableId id, BytesVector keys, BytesVector values) {
    values.reserve(values.size + keys.size);
    Probes probes = null;
    for (int next = 0; next < keys.size; ) {
      long ticket = tables.beginRead(epoch);
      try {
        Table table = tables.find(id);
        if (table == null) {
          for (; next < keys.size; next++) {
            values.addNull();
          }
          return;
        }
        probes = probes != null && probes.isFor(table.rows) ? probes : new Probes(table.rows, keys);
        int from = next;
        next = probes.prepare(from);
        read(table, probes, from, next, values);
      } finally {
        tables.endRead(ticket);
      }
    }
  }

  @Override
  public int scan(
      TableId id,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    if (!id.ordered() && (range.from().length > 0 || range.to() != null)) {
      throw new InvariantViolation("a scan asked for a range of the unordered " + id);
    }
    Scan scan = new Scan(new Cursor(range, after), epoch, tables.undo);
    int count = 0;
    while (count < limit && !scan.isFinished()) {
      long ticket = tables.beginRead(epoch);
      try {
        Table table = tables.find(id);
        if (table == null) {
          break;
        }
        count += copy(scan.next(table, limit - count), keys, values);
      } finally {
        tables.endRead(ticket);
      }
    }
    return count;
  }

  private void read(Table table, Probes probes, int from, int to, BytesVector values) {
    UndoLog undo = tables.undo;
    History history = epoch.pinned ? table.history : null;
    for (int i = from; i < to; i++) {
      int slot = probes.seek(i);
      long row = slot < 0 ? Row.NONE : undo.visible(probes.row(), epoch.mark);
      if (row == Row.NONE && history != null) {
        row = history.find(probes.key(), epoch.mark);
      }
      if (row == Row.NONE) {
        values.addNull();
      } else {
        Row.addValue(row, values);
      }
    }
  }

  private static int copy(Page page, BytesVector keys, BytesVector values) {
    for (int i = 0; i < page.size(); i++) {
      Row.addKey(page.row(i), keys);
      Row.addValue(page.row(i), values);
    }
    return page.size();
  }
}
