package io.tidemark.storage.shard;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.format.Patch;
import io.tidemark.storage.format.Splices;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Changes the tables, as a leader by keys and values or as a replica by a delta. A delta is a frame
 * of runs, each of one table:
 *
 * <pre>
 * run:    table | count | key... | change...
 * change: value length, or -1 to delete | patch from the key's last value
 *     or: WHOLE | last value's length | value length | patch from nothing
 *     or: SPLICED | value length | splices of the key's last value
 * </pre>
 *
 * A row that the leader had on disk is likely to be on a replica's disk too. It is sent whole,
 * which spares the replica a read.
 */
final class OpenEpoch extends EpochReader implements ShardWriter {
  private static final int WHOLE = -2;
  private static final int SPLICED = -3;

  /** The slots of more keys would have left the processor's cache by the time of the put. */
  private static final int MAX_CACHED_KEYS = 8192;

  private static final byte[] NO_BYTES = {};

  /** Points at the keys of the run that the thread applies. */
  private static final ThreadLocal<BytesVector> KEYS_OF_THREAD =
      ThreadLocal.withInitial(BytesVector::new);

  private final Output delta = new Output();
  private final Residency residency;

  /** The last get from each table, which spares a put of the same keys its search. */
  private final Map<TableId, Probes> lastGets = new HashMap<>();

  private final Budget budget;
  private boolean hasLeaderMemory;

  OpenEpoch(Tables tables, Budget budget) {
    super(
        tables,
        new EpochState(new Stamp(Long.MAX_VALUE, Long.MAX_VALUE), Long.MAX_VALUE, 0, List.of()),
        true);
    this.budget = budget;
    residency = new Residency(tables);
    Frame.DELTA.begin(delta);
  }

  /** Keeps what it reads from disk, since a put of the same keys usually follows. */
  @Override
  public void get(TableId id, BytesVector keys, BytesVector values) {
    if (id.inRuns()) {
      super.get(id, keys, values);
      return;
    }
    if (tables.isSpilled()) {
      synchronized (tables) {
        Table table = tables.find(id);
        if (table != null && table.isPartial) {
          residency.fetch(table, keys);
        }
      }
    }
    Probes probes = probe(id, keys, values);
    if (probes != null && keys.size <= MAX_CACHED_KEYS) {
      probes.remember();
      lastGets.put(id, probes);
    }
  }

  @Override
  public void put(TableId id, BytesVector keys, BytesVector values) {
    putAll(id, keys, values, false);
  }

  @Override
  public void putSpliced(TableId id, BytesVector keys, BytesVector values) {
    putAll(id, keys, values, true);
  }

  private void putAll(TableId id, BytesVector keys, BytesVector values, boolean splices) {
    if (id.inRuns()) {
      throw new InvariantViolation("rows cannot be put into " + id);
    }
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
      Probes last = lastGets.remove(id);
      putRun(
          table,
          last != null && last.reuse(table.rows, keys) ? last : new Probes(table.rows, keys),
          keys,
          values,
          splices);
    }
  }

  @Override
  public boolean edit(TableId id, ValueEditor.Format format, Consumer<ValueEditor> work) {
    synchronized (tables) {
      tables.requireOpen();
      Table table = tables.findOrCreate(id);
      if (table.isPartial) {
        return false;
      }
      InPlaceEdit edit = new InPlaceEdit(tables, table, format);
      try {
        work.accept(edit);
      } finally {
        edit.finish(delta);
      }
      return true;
    }
  }

  @Override
  public LeaderMemory openLeaderMemory(TableId id) {
    synchronized (tables) {
      tables.requireOpen();
      Table table = tables.findOrCreate(id);
      if (table.leaderMemory == null) {
        table.leaderMemory = new LeaderMemory(budget);
      }
      hasLeaderMemory = true;
      return table.leaderMemory.claim();
    }
  }

  LeaderMemory newLeaderMemory() {
    return new LeaderMemory(budget);
  }

  void offerLeaderMemory(TableId id, LeaderMemory memory) {
    synchronized (tables) {
      Table table = tables.find(id);
      if (table == null || (hasLeaderMemory && table.leaderMemory != null)) {
        memory.discard();
      } else {
        table.discardLeaderMemory();
        table.leaderMemory = memory;
      }
    }
  }

  /** Returns the delta of all edits and puts since the last call. */
  byte[] takeDelta() {
    lastGets.clear();
    Frame.end(delta, 0);
    byte[] changes = delta.take();
    Frame.DELTA.begin(delta);
    return changes;
  }

  void apply(byte[] changes) {
    if (hasLeaderMemory) {
      hasLeaderMemory = false;
      tables.all().forEach(Table::discardLeaderMemory);
    }
    Input in = Frame.DELTA.open(changes);
    BytesVector ofThread = KEYS_OF_THREAD.get();
    while (in.hasMore()) {
      Table table = tables.findOrCreate(in.table());
      int count = in.smallNumber();
      BytesVector keys = count <= MAX_CACHED_KEYS ? ofThread : new BytesVector();
      in.pointAtStrings(keys, count);
      if (table.isPartial) {
        residency.fetch(table, table.awaitsLoad ? keys : patchedKeys(in, keys));
      }
      tables.changes += keys.size;
      Probes probes = Probes.borrow(table.rows, keys);
      tables.change(
          table.rows,
          probes,
          keys.size,
          (from, to) -> {
            for (int i = from; i < to; i++) {
              i = ShortRows.apply(table, tables.undo, probes, i, to, in);
              if (i < to) {
                apply(table, probes, i, in);
              }
            }
          });
    }
    ofThread.data = NO_BYTES;
  }

  private void apply(Table table, Probes probes, int index, Input in) {
    int length = in.smallNumber();
    if (length == SPLICED) {
      applySpliced(table, probes, index, in);
      return;
    }
    long added = ShortRows.tryAdd(table, tables.undo, probes.probe(index), length);
    if (added != Row.NONE) {
      Patch.apply(in, Row.value(added), 0, length);
      return;
    }
    long old = probes.find(index);
    if (length == WHOLE) {
      applyWhole(table, probes, index, old, in);
      return;
    }
    int oldLength = valueLength(old);
    long row = table.change(probes, index, old, length, tables.undo);
    Patch.apply(in, Row.value(row), oldLength, length);
  }

  private void applySpliced(Table table, Probes probes, int index, Input in) {
    long old = probes.find(index);
    int length = in.smallNumber();
    byte[] value = Splices.read(in, valueOf(old), length);
    long row = table.change(probes, index, old, length, tables.undo);
    NativeWords.store(value, 0, length, Row.value(row));
  }

  private void applyWhole(Table table, Probes probes, int index, long old, Input in) {
    int oldLength = in.smallNumber();
    int length = in.smallNumber();
    long row = table.change(probes, index, old, length, tables.undo);
    Patch.apply(in, Row.value(row), 0, length);
    if (old == Row.NONE && oldLength != Row.DELETED) {
      table.liveBytes -= Row.keyLength(row) + oldLength;
      table.lastBlindVersion = Row.version(row);
    }
  }

  private void putRun(
      Table table, Probes probes, BytesVector keys, BytesVector values, boolean splices) {
    DeltaRun run = DeltaRun.begin();
    tables.change(
        table.rows,
        probes,
        keys.size,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            if (!table.isPartial) {
              i = ShortRows.put(table, tables.undo, probes, i, to, values, run);
            }
            if (i < to) {
              put(table, probes, i, values, splices, run);
            }
          }
        });
    run.drainTo(delta, table.id);
  }

  private void put(
      Table table, Probes probes, int index, BytesVector values, boolean splices, DeltaRun run) {
    long old = probes.find(index);
    int oldLength = valueLength(old);
    int length = values.isNull(index) ? Row.DELETED : values.lengths[index];
    int start = values.starts[index];
    if (length == oldLength
        && (old == Row.NONE || NativeWords.equal(Row.value(old), values.data, start, length))) {
      return;
    }
    boolean wasCold = table.isPartial && Row.version(old) < tables.diskMark;
    byte[] base = splices && !wasCold && oldLength > 0 && length > 0 ? valueOf(old) : null;
    long row = table.change(probes, index, old, length, tables.undo);
    run.keys.bytes(Row.key(row), Row.keyLength(row));
    run.count++;
    if (base != null) {
      run.changes.number(SPLICED).number(length);
      Splices.write(run.changes, base, values.data, start, start + length);
      NativeWords.store(values.data, start, length, Row.value(row));
      return;
    }
    if (wasCold) {
      run.changes.number(WHOLE).number(oldLength);
      oldLength = 0;
    }
    Patch.write(run.changes.number(length), Row.value(row), oldLength, values.data, start, length);
  }

  private static byte[] valueOf(long row) {
    byte[] value = new byte[Row.valueLength(row)];
    Native.load(Row.value(row), value, 0, value.length);
    return value;
  }

  private static int valueLength(long row) {
    return row == Row.NONE ? Row.DELETED : Row.valueLength(row);
  }

  /** Looks ahead at a run's changes, and returns the keys of those that need the last value. */
  private static BytesVector patchedKeys(Input in, BytesVector keys) {
    int start = in.position();
    BytesVector patched = new BytesVector();
    for (int i = 0; i < keys.size; i++) {
      if (!skipChange(in)) {
        patched.addFrom(keys, i);
      }
    }
    in.seek(start);
    return patched;
  }

  /** Passes over a run, and returns its table. */
  static TableId skipRun(Input in) {
    TableId table = in.table();
    int count = in.smallNumber();
    for (int i = 0; i < count; i++) {
      int length = in.smallNumber();
      in.seek(in.position() + length);
    }
    for (int i = 0; i < count; i++) {
      var _ = skipChange(in);
    }
    return table;
  }

  /** Passes over a change, and returns whether it has the whole value. */
  private static boolean skipChange(Input in) {
    int length = in.smallNumber();
    if (length == SPLICED) {
      Splices.skip(in, in.smallNumber());
      return false;
    }
    boolean isWhole = length == WHOLE;
    if (isWhole) {
      in.number();
      length = in.smallNumber();
    }
    Patch.skip(in, length);
    return isWhole;
  }
}
