package io.tidemark.storage.shard;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.segment.Directory;
import io.tidemark.storage.segment.MergingIterator;
import io.tidemark.storage.segment.SegmentLookup;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Probes;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowMap;
import io.tidemark.storage.table.RowPage;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves rows between a shard's memory and its segments. A row is clean if its version is below the
 * disk's mark, and only clean rows leave.
 */
final class Residency {
  private static final int SAMPLES = 512;
  private static final int ROWS_PER_LOAD = 1024;
  private static final int BYTES_PER_FETCH = 4 << 20;

  /** A header, padding and an index entry, and in an ordered table an entry of the key index. */
  private static final int ROW_OVERHEAD_BYTES = 40;

  private static final int ORDER_BYTES = 28;

  private final Tables tables;

  Residency(Tables tables) {
    this.tables = tables;
  }

  /** Returns about how much memory the rows of a table's segments would take. */
  long bytesToLoad(Table table) {
    int overhead = ROW_OVERHEAD_BYTES + (table.id.ordered() ? ORDER_BYTES : 0);
    return table.liveBytes + tables.stack.sum(table.id, Directory.Part::keys) * overhead;
  }

  /**
   * Brings the keys into memory, as rows or tombstones. They stay for as long as the caller holds
   * the monitor.
   */
  void fetch(Table table, BytesVector keys) {
    BytesVector missing = new BytesVector();
    Probes probes = new Probes(table.rows, keys);
    for (int next = 0; next < keys.size; ) {
      for (int end = probes.prepare(next); next < end; next++) {
        if (probes.find(next) == Row.NONE) {
          missing.addFrom(keys, next);
        }
      }
    }
    if (missing.size > 0) {
      fetchMissing(table, missing);
    }
  }

  /** The values' sizes are not known beforehand, so too many are fetched again in halves. */
  private void fetchMissing(Table table, BytesVector keys) {
    BytesVector values = lookUp(table, keys);
    if (values != null) {
      addClean(table, keys, values);
      return;
    }
    for (int[] half : new int[][] {{0, keys.size / 2}, {keys.size / 2, keys.size}}) {
      BytesVector some = new BytesVector();
      IntStream.range(half[0], half[1]).forEach(key -> some.addFrom(keys, key));
      fetchMissing(table, some);
    }
  }

  private @Nullable BytesVector lookUp(Table table, BytesVector keys) {
    BytesVector values = new BytesVector();
    values.reset(keys.size);
    values.maxBytes = keys.size == 1 ? Integer.MAX_VALUE : BYTES_PER_FETCH;
    try {
      new SegmentLookup(tables.stack, table.id, Long.MAX_VALUE, true)
          .fill(keys, IntStream.range(0, keys.size).toArray(), values, 0);
      return values;
    } catch (SqlException e) {
      if (keys.size == 1 || e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Makes a table whole in memory, while changes and reads go on. The caller does not hold the
   * monitor, and lets no checkpoint run meanwhile.
   */
  void load(Table table, SegmentStack stack) {
    int room = Math.toIntExact(stack.sum(table.id, Directory.Part::keys));
    ifStillThere(table, () -> table.rows.reserve(room, tables::excludingReaders));
    MergingIterator merge = new MergingIterator(table.id).addAll(stack.segments());
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    Runnable add = () -> addClean(table, keys, values);
    while (merge.next()) {
      if (merge.append(Long.MAX_VALUE, keys, values)
          && (keys.size == ROWS_PER_LOAD || keys.used + values.used >= RowPage.MAX_BYTES)) {
        ifStillThere(table, add);
        keys.clear();
        values.clear();
      }
    }
    ifStillThere(table, add);
    ifStillThere(table, () -> tables.excludingReaders(() -> table.isPartial = false));
  }

  /**
   * Evicts the clean rows that were changed longest ago. The caller holds the monitor.
   *
   * @param keptBytes about how much memory the rows may still take
   * @param smallBytes the smallest tables stay whole, as far as they fit in this together
   */
  void evict(long keptBytes, long smallBytes) {
    List<Table> all = tables.all();
    List<Table> large = new ArrayList<>(all);
    large.removeAll(
        smallest(
            all.stream().filter(table -> !table.isPartial).toList(),
            table -> table.rows.bytes(),
            smallBytes));
    long oldestKept = Math.min(oldestVersionToKeep(large, keptBytes), tables.diskMark);
    for (Table table : large) {
      table.awaitsLoad = false;
      tables.excludingReaders(() -> table.isPartial = true);
      sift(table, oldestKept);
    }
  }

  /** Removes tombstones that a checkpoint has made useless, if there are many. */
  void dropTombstones(long horizonMark) {
    for (Table table : tables.all()) {
      if (table.keptTombstones * 4 > table.rows.size()) {
        table.keptTombstones = 0;
        tables.keepRows(table, row -> !Row.isDeleted(row) || Row.version(row) >= horizonMark);
      }
    }
  }

  static List<Table> smallest(List<Table> candidates, ToLongFunction<Table> size, long room) {
    List<Table> chosen = new ArrayList<>();
    for (Table table : candidates.stream().sorted(Comparator.comparingLong(size)).toList()) {
      room -= size.applyAsLong(table);
      if (room >= 0) {
        chosen.add(table);
      }
    }
    return chosen;
  }

  private void sift(Table table, long oldestKept) {
    long diskMark = tables.diskMark;
    table.keptTombstones = 0;
    tables.keepRows(table, row -> Row.version(row) >= (Row.isDeleted(row) ? diskMark : oldestKept));
  }

  private static long oldestVersionToKeep(List<Table> large, long keptBytes) {
    long bytes = Math.max(1, large.stream().mapToLong(table -> table.rows.bytes()).sum());
    long[] versions =
        large.stream()
            .flatMapToLong(
                table -> table.rows.sample((int) (1 + SAMPLES * table.rows.bytes() / bytes)))
            .map(Row::version)
            .sorted()
            .toArray();
    long evicted = versions.length - versions.length * keptBytes / bytes;
    return evicted <= 0 ? 0 : versions[(int) evicted - 1] + 1;
  }

  /** Pins that are older than the newest segment do not see these rows, and read the disk. */
  private void addClean(Table table, BytesVector keys, BytesVector values) {
    long version = tables.diskMark - 1;
    RowMap rows = table.rows;
    Probes probes = new Probes(rows, keys);
    tables.change(
        rows,
        probes,
        keys.size,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            Key key = probes.keyAt(i);
            int slot = rows.seek(key);
            if (slot < 0) {
              int length = values.isNull(i) ? Row.DELETED : values.lengths[i];
              long row = rows.add(slot, key, Row.bytes(keys.lengths[i], length));
              Row.setVersion(row, version);
              Row.setValueLength(row, length);
              NativeWords.store(values.data, values.starts[i], length, Row.value(row));
              table.keptTombstones += length == Row.DELETED ? 1 : 0;
            }
          }
        });
  }

  private void ifStillThere(Table table, Runnable change) {
    synchronized (tables) {
      if (!table.dropped) {
        change.run();
      }
    }
  }
}
