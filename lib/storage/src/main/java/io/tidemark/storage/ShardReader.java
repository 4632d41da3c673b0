package io.tidemark.storage;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the tables of one shard. A table that was never written is empty. */
public interface ShardReader {
  /** About how long the keys of a page may be together, and so may its values. */
  int PAGE_BYTES = 2 << 20;

  /**
   * Appends to {@code values} the value of each key, or NULL where there is none. Memory accesses
   * for the keys overlap, so large batches are much cheaper for each key than small ones.
   */
  void get(TableId table, BytesVector keys, BytesVector values);

  /**
   * Appends up to {@code limit} rows, and returns how many. Fewer than the limit means the end. An
   * ordered table is scanned in key order. Any other takes only {@link KeyRange#ALL} and has an
   * order that depends on the keys alone, so a scan can go on at another replica.
   *
   * @param after the last key of the previous page, or null at the start
   */
  int scan(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values);

  /**
   * Replaces the vectors' rows with a page of a scan, and returns whether more may follow. Long
   * rows can come after any number of short ones, so a page has fewer rows if they take megabytes.
   */
  default boolean scanPage(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    for (int rows = limit; ; rows = Math.max(1, rows / 4)) {
      keys.clear();
      values.clear();
      keys.maxBytes = rows == 1 ? Integer.MAX_VALUE : PAGE_BYTES;
      values.maxBytes = keys.maxBytes;
      try {
        boolean more = scan(table, range, after, rows, keys, values) == rows;
        return shorten(keys, values) || more;
      } catch (SqlException e) {
        if (rows == 1 || e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
          throw e;
        }
      } finally {
        keys.maxBytes = Integer.MAX_VALUE;
        values.maxBytes = Integer.MAX_VALUE;
      }
    }
  }

  /**
   * Vectors that have once grown take any page, so this cuts one, and returns whether it had to.
   */
  private static boolean shorten(BytesVector keys, BytesVector values) {
    if (Math.max(keys.used, values.used) <= PAGE_BYTES) {
      return false;
    }
    long keyBytes = 0;
    long valueBytes = 0;
    for (int row = 0; row < keys.size; row++) {
      keyBytes += keys.lengths[row];
      valueBytes += values.isNull(row) ? 0 : values.lengths[row];
      if (row > 0 && Math.max(keyBytes, valueBytes) > PAGE_BYTES) {
        keys.size = row;
        values.size = row;
        return true;
      }
    }
    return false;
  }

  /**
   * How far a step of a scan has come.
   *
   * @param lastKey the key to go on after, or null at the end
   */
  record Stride(byte @Nullable [] lastKey, int visitedRows) {}

  /**
   * Works as {@link #scanPage} does, but looks at no more than {@code limit} rows. A reader that
   * passes over some may find none, although more follow.
   */
  default Stride stride(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    boolean more = scanPage(table, range, after, limit, keys, values);
    return new Stride(more ? keys.bytes(keys.size - 1) : null, keys.size);
  }

  /**
   * Appends the last rows in a range of an ordered table, the greatest key first, as a scan does.
   */
  default int scanBackward(
      TableId table, KeyRange range, int limit, BytesVector keys, BytesVector values) {
    return new Bisection(this, table, keys, values).appendLast(range.from(), range.to(), limit);
  }

  /** Returns about how many rows a table has now, without reading any, or 0 if it cannot tell. */
  default long approximateRows(TableId table) {
    return 0;
  }

  /** Returns all tables that may have rows. Only a store's own readers can tell. */
  default List<TableId> tables() {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns a reader of the same epoch for threads that must not block. Where this one would read
   * the disk, or wait long for a writer, it throws {@link NotInMemory}, perhaps after appending to
   * the vectors.
   */
  default ShardReader inMemory() {
    return this;
  }

  /**
   * Returns a reader for one thread of only the rows that differ between this epoch and an earlier
   * one. It throws {@link EpochGone} if this replica does not hold that.
   *
   * @param before whether it shows them as the earlier epoch has them
   */
  default ShardReader changedSince(long earlierEpoch, boolean before) {
    throw new EpochGone("only a snapshot has earlier epochs");
  }

  /** Returns a reader of an earlier epoch, or throws {@link EpochGone} if this replica lacks it. */
  default ShardReader at(long earlierEpoch) {
    throw new EpochGone("only a snapshot has earlier epochs");
  }
}
