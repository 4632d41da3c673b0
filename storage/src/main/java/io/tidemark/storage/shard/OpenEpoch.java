package io.tidemark.storage.shard;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.format.Words;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Stamp;
import java.util.List;

/**
 * Changes the tables, as a leader by keys and values or as a replica by a delta. A delta is a frame
 * of runs, each of one table:
 *
 * <pre>
 * run:    table | (key | change)... | -1
 * change: value length, or -1 to delete | patch from the key's last value
 *     or: WHOLE | last value's length | value length | patch from nothing
 * </pre>
 *
 * A row that the leader had on disk is likely to be on a replica's disk too. It is sent whole,
 * which spares the replica a read.
 */
final class OpenEpoch extends EpochReader implements ShardWriter {
  private static final int END_OF_RUN = -1;
  private static final int WHOLE = -2;
  private static final int USUAL_ROW_BYTES = 24;

  private final Output delta = new Output();
  private final Residency residency;

  OpenEpoch(Tables tables) {
    super(
        tables,
        new Epoch(new Stamp(Long.MAX_VALUE, Long.MAX_VALUE), Long.MAX_VALUE, 0, List.of()),
        true);
    residency = new Residency(tables);
    Frame.DELTA.begin(delta);
  }

  /** Keeps what it reads from disk, since a put of the same keys usually follows. */
  @Override
  public void get(TableId id, BytesVector keys, BytesVector values) {
    if (tables.isSpilled()) {
      synchronized (tables) {
        Table table = tables.find(id);
        if (table != null && table.isPartial) {
          residency.fetch(table, keys);
        }
      }
    }
    super.get(id, keys, values);
  }

  @Override
  public void put(TableId id, BytesVector keys, BytesVector values) {
    if (keys.size != values.size) {
      throw new InvariantViolation("%d keys came with %d values".formatted(keys.size, values.size));
    }
    synchronized (tables) {
      tables.requireOpen();
      if (keys.size == 0) {
        return;
      }
      Table table = tables.findOrCreate(id);
      if (table.isPartial) {
        residency.fetch(table, keys);
      }
      tables.changes += keys.size;
      Probes probes = new Probes(table.rows, keys);
      int runStart = delta.size();
      int rowsStart = delta.table(id).size();
      tables.change(
          table.rows,
          probes,
          keys.size,
          (from, to) -> {
            delta.prefetch((to - from) * USUAL_ROW_BYTES);
            for (int i = from; i < to; i++) {
              put(table, probes, i, values);
            }
          });
      if (delta.size() == rowsStart) {
        delta.rewind(runStart);
      } else {
        delta.number(END_OF_RUN);
      }
    }
  }

  /** Returns the delta of all puts since the last call. */
  byte[] takeDelta() {
    Frame.end(delta, 0);
    byte[] changes = delta.take();
    Frame.DELTA.begin(delta);
    return changes;
  }

  void apply(byte[] changes) {
    Input in = Frame.DELTA.open(changes);
    BytesVector keys = new BytesVector();
    keys.data = changes;
    while (in.hasMore()) {
      Table table = tables.findOrCreate(in.table());
      findKeys(in, keys);
      int runEnd = in.position();
      if (table.isPartial) {
        residency.fetch(table, table.awaitsLoad ? keys : patchedKeys(in, keys));
      }
      tables.changes += keys.size;
      Probes probes = new Probes(table.rows, keys);
      tables.change(
          table.rows,
          probes,
          keys.size,
          (from, to) -> {
            for (int i = from; i < to; i++) {
              in.seek(keys.starts[i] + keys.lengths[i]);
              apply(table, probes, i, in);
            }
          });
      in.seek(runEnd);
    }
  }

  private void apply(Table table, Probes probes, int index, Input in) {
    int slot = probes.seek(index);
    long old = probes.row();
    int oldLength = valueLength(old);
    int length = in.smallNumber();
    if (length == WHOLE) {
      applyWhole(table, slot, probes.key(), old, in);
      return;
    }
    long row = table.change(slot, probes.key(), old, length, tables.undo);
    Patch.apply(in, Row.value(row), oldLength, length);
  }

  private void applyWhole(Table table, int slot, Key key, long old, Input in) {
    int oldLength = in.smallNumber();
    int length = in.smallNumber();
    long row = table.change(slot, key, old, length, tables.undo);
    Patch.apply(in, Row.value(row), 0, length);
    if (old == Row.NONE && oldLength != Row.DELETED) {
      table.liveBytes -= key.length() + oldLength;
      table.lastBlindVersion = Row.version(row);
    }
  }

  private void put(Table table, Probes probes, int index, BytesVector values) {
    int slot = probes.seek(index);
    long old = probes.row();
    int oldLength = valueLength(old);
    int length = values.isNull(index) ? Row.DELETED : values.lengths[index];
    int start = values.starts[index];
    if (length == oldLength
        && (old == Row.NONE || Words.equal(Row.value(old), values.data, start, length))) {
      return;
    }
    boolean wasCold = table.isPartial && Row.version(old) < tables.diskMark;
    long row = table.change(slot, probes.key(), old, length, tables.undo);
    delta.bytes(Row.key(row), Row.keyLength(row));
    if (wasCold) {
      delta.number(WHOLE).number(oldLength);
      oldLength = 0;
    }
    Patch.write(delta.number(length), Row.value(row), oldLength, values.data, start, length);
  }

  private static int valueLength(long row) {
    return row == Row.NONE ? Row.DELETED : Row.valueLength(row);
  }

  /** Points the vector at the keys of a run, where they lie in the delta. */
  private static void findKeys(Input in, BytesVector keys) {
    keys.clear();
    for (int length = in.smallNumber(); length != END_OF_RUN; length = in.smallNumber()) {
      keys.used = in.position();
      keys.addWritten(length);
      in.seek(keys.used);
      int valueLength = in.smallNumber();
      if (valueLength == WHOLE) {
        in.number();
        valueLength = in.smallNumber();
      }
      Patch.skip(in, valueLength);
    }
  }

  private static BytesVector patchedKeys(Input in, BytesVector keys) {
    BytesVector patched = new BytesVector();
    for (int i = 0; i < keys.size; i++) {
      in.seek(keys.starts[i] + keys.lengths[i]);
      if (in.smallNumber() != WHOLE) {
        patched.addFrom(keys, i);
      }
    }
    return patched;
  }
}
