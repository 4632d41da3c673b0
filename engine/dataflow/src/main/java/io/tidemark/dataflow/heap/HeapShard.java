package io.tidemark.dataflow.heap;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.runs.SortedRuns;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tables that live on the heap and have no versions. It belongs to one thread. */
public final class HeapShard implements ShardWriter {
  private final Map<TableId, NavigableMap<byte[], byte[]>> tables = new HashMap<>();
  private final Map<TableId, LeaderMemory> leaderMemory = new HashMap<>();
  private Budget budget = new Budget(Runtime.getRuntime().maxMemory());
  private long scannedRows;
  private long readKeys;
  private int largestGetBytes;

  @Override
  public void get(TableId table, BytesVector keys, BytesVector values) {
    if (table.inRuns()) {
      SortedRuns.get(this, table, keys, values);
      return;
    }
    NavigableMap<byte[], byte[]> rows = rowsOf(table);
    int before = values.used;
    for (int i = 0; i < keys.size; i++) {
      add(rows.get(keys.bytes(i)), values);
    }
    readKeys += keys.size;
    largestGetBytes = Math.max(largestGetBytes, values.used - before);
  }

  @Override
  public long approximateRows(TableId table) {
    return table.inRuns() ? SortedRuns.approximateRows(this, table) : rowsOf(table).size();
  }

  static void add(byte @Nullable [] value, BytesVector values) {
    if (value == null) {
      values.addNull();
    } else {
      values.add(value);
    }
  }

  @Override
  public boolean edit(TableId table, ValueEditor.Format format, Consumer<ValueEditor> work) {
    try (CopyingEditor editor = new CopyingEditor(rowsOf(table), format)) {
      work.accept(editor);
    }
    return true;
  }

  @Override
  public void put(TableId table, BytesVector keys, BytesVector values) {
    NavigableMap<byte[], byte[]> rows = rowsOf(table);
    for (int i = 0; i < keys.size; i++) {
      if (values.isNull(i)) {
        rows.remove(keys.bytes(i));
      } else {
        rows.put(keys.bytes(i), values.bytes(i));
      }
    }
  }

  @Override
  public int scan(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    if (table.inRuns()) {
      int count = SortedRuns.scan(this, table, range, after, limit, keys, values);
      scannedRows += count;
      return count;
    }
    byte[] end = range.to();
    if (!table.ordered() && (range.from().length > 0 || end != null)) {
      throw new InvariantViolation("a range of %s, which has no order".formatted(table));
    }
    boolean resumes = after != null && Arrays.compareUnsigned(after, range.from()) >= 0;
    NavigableMap<byte[], byte[]> rows = rowsOf(table);
    if (resumes || table.ordered()) {
      rows = rows.tailMap(resumes ? after : range.from(), !resumes);
    }
    int count = 0;
    for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
      if (count == limit || (end != null && Arrays.compareUnsigned(row.getKey(), end) >= 0)) {
        break;
      }
      keys.add(row.getKey());
      values.add(row.getValue());
      count++;
    }
    scannedRows += count;
    return count;
  }

  @Override
  public LeaderMemory openLeaderMemory(TableId table) {
    return leaderMemory.computeIfAbsent(table, _ -> new LeaderMemory(budget)).open();
  }

  /** Loses what a leader keeps in memory, as if the shard had gone to a store with this budget. */
  public void moveTo(Budget other) {
    freeLeaderMemory();
    budget = other;
  }

  /** Frees it now. It lies off the heap, and would otherwise wait for a collection. */
  public void freeLeaderMemory() {
    leaderMemory.values().forEach(LeaderMemory::discard);
    leaderMemory.clear();
  }

  /** Returns how many rows all scans have read. */
  public long scannedRows() {
    return scannedRows;
  }

  /** Returns how many keys all calls of {@link #get} have asked for. */
  public long readKeys() {
    return readKeys;
  }

  /** Returns the most that one call of {@link #get} has read. */
  public int largestGetBytes() {
    return largestGetBytes;
  }

  /** Returns how many rows all tables hold together. */
  public int rowCount() {
    return tables.values().stream().mapToInt(Map::size).sum();
  }

  private NavigableMap<byte[], byte[]> rowsOf(TableId table) {
    return tables.computeIfAbsent(table, _ -> new TreeMap<>(ScanOrder.of(table)));
  }
}
