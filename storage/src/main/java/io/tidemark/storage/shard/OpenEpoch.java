package io.tidemark.storage.shard;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.format.Words;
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
 * table | (key | value length, or -1 to delete | patch from the key's last value)... | -1
 * </pre>
 */
final class OpenEpoch extends EpochReader implements ShardWriter {
  private static final int END_OF_RUN = -1;
  private static final int USUAL_ROW_BYTES = 24;

  private final Output delta = new Output();

  OpenEpoch(Tables tables) {
    super(tables, new Epoch(new Stamp(Long.MAX_VALUE, Long.MAX_VALUE), Long.MAX_VALUE, List.of()));
    Frame.DELTA.begin(delta);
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
      Table table = tables.findOrCreate(id, 0);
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
      Table table = tables.findOrCreate(in.table(), 0);
      findKeys(in, keys);
      int runEnd = in.position();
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
    long row = table.change(slot, probes.key(), old, length, tables.undo);
    Patch.apply(in, Row.value(row), oldLength, length);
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
    long row = table.change(slot, probes.key(), old, length, tables.undo);
    delta.bytes(Row.key(row), Row.keyLength(row));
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
      Patch.skip(in, in.smallNumber());
    }
  }
}
