package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.Varints;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores a side whose rows are never retracted or counted as matched, without a key for each row.
 *
 * <p>A join key's value is its numbers of chunks, rows and bytes, and then a {@link Bucket} of its
 * newest rows. Older ones lie in chunks, under the key and a number, which are written only once.
 */
final class RowLog implements SideTable {
  /** More than this is not worth storing again for the sake of a few new rows. */
  private static final int MAX_REWRITTEN_BYTES = 512;

  private static final int CHUNK_BYTES = 4096;
  private static final int HEADER_BYTES = 3 * Varints.MAX_BYTES;

  private final TableId table;
  private final TableId chunkTable;
  private final Page page = new Page();
  private final BytesVector found = new BytesVector();
  private final BytesVector heads = new BytesVector();
  private final BytesVector chunkKeys = new BytesVector();
  private final BytesVector chunks = new BytesVector();
  private final byte[] number = new byte[Varints.MAX_BYTES];
  private BytesVector joinKeys = new BytesVector();

  /** The header of the value that was last selected, and where its bucket lies. */
  private long chunkCount;

  private long rowCount;
  private long byteCount;
  private int bucketStart;
  private int bucketEnd;

  /** Makes a side whose state is this table and the one with the next part number. */
  RowLog(TableId table) {
    this.table = table;
    chunkTable = new TableId(table.relation(), table.part() + 1, false);
  }

  @Override
  public void open(BytesVector keys, ShardWriter state) {
    joinKeys = keys;
    found.clear();
    state.get(table, keys, found);
  }

  @Override
  public FanOut measure(Changes changes, long maxBytes, ShardWriter state) {
    FanOut fanOut = new FanOut();
    for (int key = 0; key < joinKeys.size; key++) {
      select(key);
      fanOut.add(changes, key, rowCount, byteCount);
    }
    return fanOut;
  }

  @Override
  public @Nullable Position read(
      @Nullable Position from, ShardWriter state, Predicate<Page> pages) {
    for (int key = 0; from == null && key < joinKeys.size; key++) {
      select(key);
      Bucket.addTo(page, joinKeys, key, found.data, bucketStart, bucketEnd);
      if (page.size() >= Page.CAPACITY) {
        page.handOver(pages);
      }
    }
    page.handOver(pages);
    for (int key = from == null ? 0 : from.key(); key < joinKeys.size; key++) {
      select(key);
      long first = from != null && from.key() == key ? Varints.read(from.after(), 0) + 1 : 0;
      for (long chunk = first; chunk < chunkCount; chunk++) {
        chunkKeys.clear();
        chunks.clear();
        addChunkKey(key, chunk);
        state.get(chunkTable, chunkKeys, chunks);
        Bucket.addTo(
            page,
            joinKeys,
            key,
            chunks.data,
            chunks.starts[0],
            chunks.starts[0] + chunks.lengths[0]);
        if (!page.handOver(pages)) {
          return new Position(key, number.clone());
        }
      }
    }
    return null;
  }

  @Override
  public void writeMatches(Page changed, ShardWriter state) {
    throw new InvariantViolation(table + " does not count its rows' matches");
  }

  @Override
  public void write(Changes changes, ShardWriter state) {
    open(changes.keys(), state);
    heads.clear();
    chunkKeys.clear();
    chunks.clear();
    for (int key = 0; key < joinKeys.size; key++) {
      append(changes, key);
    }
    state.put(table, joinKeys, heads);
    state.put(chunkTable, chunkKeys, chunks);
  }

  /** The bucket grows behind the last chunk, and becomes the next whenever it is full. */
  private void append(Changes changes, int key) {
    select(key);
    int length = bucketEnd - bucketStart;
    chunks.reserveBytes(length);
    System.arraycopy(found.data, bucketStart, chunks.data, chunks.used, length);
    int limit = length > MAX_REWRITTEN_BYTES ? 0 : CHUNK_BYTES;
    for (int change = changes.first[key]; change != Changes.NONE; change = changes.next[change]) {
      if (length > limit) {
        addChunkKey(key, chunkCount++);
        chunks.addWritten(length);
        length = 0;
        limit = CHUNK_BYTES;
      }
      length =
          Bucket.append(
              chunks,
              length,
              Counts.sum(0, changes.weights[change], table),
              0,
              changes.rows(),
              change,
              joinKeys.lengths[key]);
    }
    heads.reserveBytes(HEADER_BYTES + length);
    int at = Varints.write(heads.data, heads.used, chunkCount);
    at = Varints.write(heads.data, at, rowCount + changes.countOf(key));
    at = Varints.write(heads.data, at, byteCount + changes.bytesOf(key));
    System.arraycopy(chunks.data, chunks.used, heads.data, at, length);
    heads.addWritten(at + length - heads.used);
  }

  private void select(int key) {
    if (found.isNull(key)) {
      chunkCount = 0;
      rowCount = 0;
      byteCount = 0;
      bucketStart = 0;
      bucketEnd = 0;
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

  private void addChunkKey(int key, long chunk) {
    Words.appendJoined(chunkKeys, joinKeys, key, number, 0, Varints.write(number, 0, chunk));
  }
}
