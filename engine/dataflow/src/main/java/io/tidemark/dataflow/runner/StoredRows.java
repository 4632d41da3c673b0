package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads a table of a shard, for a view that is building or a top-N that has run short. */
public record StoredRows(TableId table, RowReader reader, long defaultBytes) {
  private static final int MAX_PAGE_ROWS = 1024;
  private static final int FIRST_PAGE_ROWS = 4;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int TYPICAL_ROW_BYTES = 64;

  /** A cost is the worst case, and a page may grow to this multiple of its size. */
  private static final int HARMLESS_GROWTH = 3;

  public StoredRows(TableId table, RowReader reader) {
    this(table, reader, 0);
  }

  public static StoredRows of(StoredLayout layout) {
    return of(layout, ExprTrees.allColumns(layout.relation().columns().size()));
  }

  public static StoredRows of(StoredLayout layout, BitSet columns) {
    return new StoredRows(layout.table(), layout.newReader(columns), layout.defaultBytes(columns));
  }

  /**
   * Publishes the rows after a key, those that hold errors too, in pages that fit whatever their
   * audience makes of them.
   *
   * @param goesOn is told after each page how many bytes of rows have been published
   * @return the key to go on after, or null at the end
   */
  public byte @Nullable [] load(
      ShardReader state,
      byte @Nullable [] after,
      long maxBytes,
      RowCost cost,
      LongPredicate goesOn,
      ActiveRoutes activeRoutes) {
    return forEachPage(
        state,
        KeyRange.ALL,
        after,
        maxBytes,
        cost,
        goesOn,
        (keys, values) -> activeRoutes.publish(reader, keys, values));
  }

  /** Hands over the keys and values in a range, page by page. */
  public void scan(ShardReader state, KeyRange range, BiConsumer<BytesVector, BytesVector> pages) {
    forEachPage(state, range, null, Long.MAX_VALUE, RowCost.NONE, _ -> true, pages);
  }

  /** Hands over all keys and values, in pages that fit what is made of them. */
  public void scanWhile(
      ShardReader state,
      RowCost cost,
      BooleanSupplier goesOn,
      BiConsumer<BytesVector, BytesVector> pages) {
    forEachPage(state, KeyRange.ALL, null, Long.MAX_VALUE, cost, _ -> goesOn.getAsBoolean(), pages);
  }

  private byte @Nullable [] forEachPage(
      ShardReader state,
      KeyRange range,
      byte @Nullable [] from,
      long maxBytes,
      RowCost cost,
      LongPredicate goesOn,
      BiConsumer<BytesVector, BytesVector> pages) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    int pageRows = Math.clamp(maxBytes / TYPICAL_ROW_BYTES, 1, FIRST_PAGE_ROWS);
    byte[] after = from;
    long bytes = 0;
    do {
      boolean more = state.scanPage(table, range, after, pageRows, keys, values);
      int count = keys.size;
      long storedBytes = reader.bytesOf(keys, values) + count * defaultBytes;
      pages.accept(keys, values);
      // A stored entry may be a chunk of many rows.
      long rows = Math.max(count, storedBytes / TYPICAL_ROW_BYTES);
      long pageBytes = Math.max(storedBytes, cost.of(rows, storedBytes) / HARMLESS_GROWTH);
      bytes += storedBytes;
      after = more ? keys.bytes(count - 1) : null;
      pageRows =
          Math.clamp(
              Math.min(maxBytes, PAGE_BYTES) * count / (pageBytes + 1),
              1,
              Math.min(MAX_PAGE_ROWS, 8 * pageRows));
    } while (after != null && goesOn.test(bytes));
    return after;
  }
}
