package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores a side whose rows are never retracted, without a key for each row.
 *
 * <p>A join key's value is its numbers of chunks, rows and bytes, and then a {@link Bucket} of its
 * newest rows. Older ones lie in chunks, under the key and a number. Whenever the chunks have
 * doubled, equal rows are merged, so that few distinct ones stay few.
 */
final class AppendOnlySide implements SideTable {
  /** More than this is not worth storing again for the sake of a few new rows. */
  private static final int MAX_REWRITTEN_BYTES = 512;

  private static final int CHUNK_BYTES = 4096;
  private static final int MAX_MERGED_CHUNKS = 256;
  private static final int HEADER_BYTES = 3 * Varints.MAX_BYTES;

  private final TableId table;
  private final TableId chunkTable;
  private final boolean forgetsMatched;
  private final JoinPage page = new JoinPage();
  private final Records heads = new Records();
  private final Records chunks = new Records();
  private final BytesVector found = new BytesVector();
  private final byte[] number = new byte[Varints.MAX_BYTES];
  private BytesVector joinKeys = new BytesVector();
  private boolean readsChunk;

  /** The header of the value that was last selected, and where its bucket lies. */
  private long chunkCount;

  private long rowCount;
  private long byteCount;
  private int bucketStart;
  private int bucketEnd;

  /** The length of the bucket that grows behind the last of the {@link #chunks}. */
  private int tailBytes;

  /**
   * Makes a side whose state is this table and the one with the next part number.
   *
   * @param forgetsMatched whether any change of the other side settles its key's rows for good
   */
  AppendOnlySide(TableId table, boolean forgetsMatched) {
    this.table = table;
    this.forgetsMatched = forgetsMatched;
    chunkTable = new TableId(table.relation(), table.part() + 1, false);
  }

  @Override
  public void open(BytesVector keys, ShardWriter state) {
    joinKeys = keys;
    found.clear();
    state.get(table, keys, found);
  }

  @Override
  public FanOut measure(JoinChanges changes, long maxBytes, ShardWriter state) {
    FanOut fanOut = new FanOut();
    for (int key = 0; key < joinKeys.size; key++) {
      select(key);
      fanOut.add(changes, key, rowCount, byteCount);
    }
    return fanOut;
  }

  @Override
  public @Nullable Position read(
      JoinChanges changes,
      @Nullable Position from,
      @Nullable Position end,
      ShardWriter state,
      Predicate<JoinPage> pages) {
    readsChunk = false;
    for (int key = 0; from == null && key < joinKeys.size; key++) {
      select(key);
      Bucket.addTo(page, joinKeys, key, found.data, bucketStart, bucketEnd);
      if (page.size() >= JoinPage.CAPACITY) {
        page.handOver(pages);
      }
    }
    page.handOver(pages);
    readsChunk = true;
    int lastKey = end == null ? joinKeys.size - 1 : end.key();
    for (int key = from == null ? 0 : from.key(); key <= lastKey; key++) {
      select(key);
      long chunkEnd = chunkAfter(end, key, chunkCount);
      for (long chunk = chunkAfter(from, key, 0); chunk < chunkEnd; chunk++) {
        addChunkToPage(key, chunk, state);
        if (!page.handOver(pages)) {
          return new Position(key, number.clone());
        }
      }
    }
    if (forgetsMatched) {
      forgetOpenKeys(state);
    }
    return null;
  }

  private static long chunkAfter(@Nullable Position position, int key, long inOtherKeys) {
    return position != null && position.key() == key
        ? Varints.read(position.after(), 0) + 1
        : inOtherKeys;
  }

  private void forgetOpenKeys(ShardWriter state) {
    heads.clear();
    for (int key = 0; key < joinKeys.size; key++) {
      if (!found.isNull(key)) {
        heads.keys.addFrom(joinKeys, key);
        heads.values.addNull();
      }
    }
    state.put(table, heads.keys, heads.values);
  }

  @Override
  public void writeMatches(JoinPage changed, ShardWriter state) {
    if (readsChunk) {
      chunks.values.clear();
      if (forgetsMatched) {
        chunks.values.addNull();
      } else {
        appendRows(changed, 0, changed.size());
        chunks.values.addWritten(tailBytes);
      }
      state.put(chunkTable, chunks.keys, chunks.values);
    } else if (!forgetsMatched) {
      heads.clear();
      chunks.clear();
      for (int first = 0, end; first < changed.size(); first = end) {
        end = changed.endOfKey(first);
        select(changed.keys[first]);
        appendRows(changed, first, end);
        addHead(changed.keys[first]);
      }
      state.put(table, heads.keys, heads.values);
    }
  }

  private void appendRows(JoinPage rows, int first, int end) {
    tailBytes = 0;
    for (int row = first; row < end; row++) {
      tailBytes =
          Bucket.append(
              chunks.values,
              tailBytes,
              rows.counts[row],
              rows.matches[row],
              rows.rows,
              row,
              joinKeys.lengths[rows.keys[row]]);
    }
  }

  @Override
  public void write(JoinChanges changes, ShardWriter state) {
    open(changes.keys(), state);
    heads.clear();
    chunks.clear();
    List<Integer> doubled = new ArrayList<>();
    for (int key = 0; key < joinKeys.size; key++) {
      if (!forgetsMatched || changes.matches[changes.first[key]] == 0) {
        select(key);
        long before = chunkCount;
        append(changes, key);
        if (chunkCount <= MAX_MERGED_CHUNKS && Long.highestOneBit(chunkCount) > before) {
          doubled.add(key);
        }
      }
    }
    flush(state);
    if (!doubled.isEmpty()) {
      open(changes.keys(), state);
      doubled.forEach(key -> merge(key, state));
    }
  }

  private void append(JoinChanges changes, int key) {
    tailBytes = bucketEnd - bucketStart;
    chunks.values.reserveBytes(tailBytes);
    System.arraycopy(found.data, bucketStart, chunks.values.data, chunks.values.used, tailBytes);
    if (tailBytes > MAX_REWRITTEN_BYTES) {
      finishChunk(key);
    }
    for (int change = changes.first[key];
        change != JoinChanges.NONE;
        change = changes.next[change]) {
      appendRow(
          key,
          Counts.sum(0, changes.weights[change], table),
          changes.matches[change],
          changes.rows(),
          change);
    }
    addHead(key);
  }

  /** Stores a key's rows again with each distinct one once, if that saves a quarter of them. */
  private void merge(int key, ShardWriter state) {
    select(key);
    long oldChunks = chunkCount;
    Bucket.addTo(page, joinKeys, key, found.data, bucketStart, bucketEnd);
    for (long chunk = 0; chunk < oldChunks; chunk++) {
      addChunkToPage(key, chunk, state);
    }
    KeyTable distinct = new KeyTable();
    int[] numbers = new int[page.size()];
    distinct.intern(page.rows, numbers);
    if (4L * distinct.size() <= 3L * page.size()) {
      long[] counts = new long[distinct.size()];
      long[] matches = new long[distinct.size()];
      for (int row = 0; row < page.size(); row++) {
        counts[numbers[row]] = Math.addExact(counts[numbers[row]], page.counts[row]);
        matches[numbers[row]] = page.matches[row];
      }
      heads.clear();
      chunks.clear();
      startEmpty();
      for (int row = 0; row < distinct.size(); row++) {
        appendRow(key, counts[row], matches[row], distinct.keys(), row);
      }
      addHead(key);
      for (long chunk = chunkCount; chunk < oldChunks; chunk++) {
        addChunkKey(key, chunk);
        chunks.values.addNull();
      }
      flush(state);
    }
    page.rows.clear();
  }

  private void appendRow(int key, long count, long matches, BytesVector rows, int row) {
    if (tailBytes > CHUNK_BYTES) {
      finishChunk(key);
    }
    tailBytes =
        Bucket.append(chunks.values, tailBytes, count, matches, rows, row, joinKeys.lengths[key]);
    rowCount++;
    byteCount += rows.lengths[row];
  }

  private void finishChunk(int key) {
    addChunkKey(key, chunkCount++);
    chunks.values.addWritten(tailBytes);
    tailBytes = 0;
  }

  private void addHead(int key) {
    BytesVector values = heads.values;
    values.reserveBytes(HEADER_BYTES + tailBytes);
    int at = Varints.write(values.data, values.used, chunkCount);
    at = Varints.write(values.data, Varints.write(values.data, at, rowCount), byteCount);
    System.arraycopy(chunks.values.data, chunks.values.used, values.data, at, tailBytes);
    values.addWritten(at + tailBytes - values.used);
    heads.keys.addFrom(joinKeys, key);
  }

  private void flush(ShardWriter state) {
    state.put(table, heads.keys, heads.values);
    state.put(chunkTable, chunks.keys, chunks.values);
  }

  private void select(int key) {
    if (found.isNull(key)) {
      startEmpty();
      return;
    }
    int rowsAt = Varints.skip(found.data, found.starts[key]);
    int bytesAt = Varints.skip(found.data, rowsAt);
    chunkCount = Varints.read(found.data, found.starts[key]);
    rowCount = Varints.read(found.data, rowsAt);
    byteCount = Varints.read(found.data, bytesAt);
    bucketStart = Varints.skip(found.data, bytesAt);
    bucketEnd = found.starts[key] + found.lengths[key];
  }

  private void startEmpty() {
    chunkCount = 0;
    rowCount = 0;
    byteCount = 0;
    bucketStart = 0;
    bucketEnd = 0;
    tailBytes = 0;
  }

  private void addChunkToPage(int key, long chunk, ShardWriter state) {
    chunks.clear();
    addChunkKey(key, chunk);
    BytesVector value = chunks.values;
    state.get(chunkTable, chunks.keys, value);
    Bucket.addTo(
        page, joinKeys, key, value.data, value.starts[0], value.starts[0] + value.lengths[0]);
  }

  private void addChunkKey(int key, long chunk) {
    Words.appendJoined(chunks.keys, joinKeys, key, number, 0, Varints.write(number, 0, chunk));
  }
}
