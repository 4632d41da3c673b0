package io.tidemark.storage.runs;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardReader.Stride;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.RowOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Shows a table {@linkplain TableId#inRuns in runs} as an ordered table of rows and their counts.
 * Short rows lie in a tree of {@link RunNode}s, whose nodes and pages are the values of one
 * ordinary table. Long rows would cost too much to merge, and are the keys of another. So epochs,
 * pins, replicas, backups and the disk know nothing of runs.
 */
public final class SortedRuns {
  private static final ThreadLocal<TreeReader> READERS = ThreadLocal.withInitial(TreeReader::new);

  private SortedRuns() {}

  /** Returns whether a row belongs in the table of {@link TableId#longRows}. */
  public static boolean isLong(int rowBytes) {
    return rowBytes > Entry.MAX_ROW_BYTES;
  }

  /** As {@link ShardReader#get}. */
  public static void get(ShardReader shard, TableId table, BytesVector keys, BytesVector values) {
    BytesVector ofShortRows = new BytesVector();
    BytesVector ofLongRows = new BytesVector();
    READERS.get().get(shard, table, keys, ofShortRows);
    shard.get(table.longRows(), keys, ofLongRows);
    for (int row = 0; row < keys.size; row++) {
      values.addFrom(isLong(keys.lengths[row]) ? ofLongRows : ofShortRows, row);
    }
  }

  /** As {@link ShardReader#scan}. */
  public static int scan(
      ShardReader shard,
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    return scan(shard, table, rest(range, after), false, limit, keys, values);
  }

  /** As {@link ShardReader#scanBackward}. */
  public static int scanBackward(
      ShardReader shard,
      TableId table,
      KeyRange range,
      int limit,
      BytesVector keys,
      BytesVector values) {
    return scan(shard, table, range, true, limit, keys, values);
  }

  private static int scan(
      ShardReader shard,
      TableId table,
      KeyRange range,
      boolean backward,
      int limit,
      BytesVector keys,
      BytesVector values) {
    int found = READERS.get().scan(shard, table, range, backward, limit, keys, values);
    if (found == 0) {
      return scanLongRows(shard, table, range, backward, limit, keys, values);
    }
    KeyRange passed = range;
    if (found == limit) {
      byte[] last = keys.bytes(keys.size - 1);
      passed = backward ? new KeyRange(last, range.to()) : new KeyRange(range.from(), last);
    }
    BytesVector longKeys = new BytesVector();
    BytesVector longValues = new BytesVector();
    longKeys.maxBytes = keys.maxBytes;
    return scanLongRows(shard, table, passed, backward, limit, longKeys, longValues) == 0
        ? found
        : interleave(keys, values, found, longKeys, longValues, backward, limit);
  }

  private static int scanLongRows(
      ShardReader shard,
      TableId table,
      KeyRange range,
      boolean backward,
      int limit,
      BytesVector keys,
      BytesVector values) {
    return backward
        ? shard.scanBackward(table.longRows(), range, limit, keys, values)
        : shard.scan(table.longRows(), range, null, limit, keys, values);
  }

  /** As {@link ShardReader#approximateRows}. */
  public static long approximateRows(ShardReader shard, TableId table) {
    return Summary.read(shard, table).rows() + shard.approximateRows(table.longRows());
  }

  /**
   * Two epochs of a shard, of which one is shown.
   *
   * @param changes reads the rows that differ, in any table that is not in runs
   */
  public record Comparison(ShardReader shown, ShardReader other, ShardReader changes) {
    /** As {@link ShardReader#stride}, for the rows that differ. */
    public Stride stride(
        TableId table,
        KeyRange range,
        byte @Nullable [] after,
        int limit,
        BytesVector keys,
        BytesVector values) {
      Stride ofLong = changes.stride(table.longRows(), range, after, limit, keys, values);
      byte[] last = ofLong.lastKey();
      BytesVector changed = new BytesVector();
      KeyRange passed = upTo(rest(range, after), last);
      Stride ofShort = READERS.get().listChanged(shown, other, table, passed, limit, changed);
      last = ofShort.lastKey() == null ? last : ofShort.lastKey();
      while (last != null
          && keys.size > 0
          && Arrays.compareUnsigned(keys.bytes(keys.size - 1), last) > 0) {
        values.size = --keys.size;
      }
      BytesVector counts = new BytesVector();
      READERS.get().get(shown, table, changed, counts);
      BytesVector shortKeys = new BytesVector();
      BytesVector shortValues = new BytesVector();
      for (int row = 0; row < changed.size; row++) {
        if (!counts.isNull(row)) {
          shortKeys.addFrom(changed, row);
          shortValues.addFrom(counts, row);
        }
      }
      int all = keys.size + shortKeys.size;
      if (interleave(keys, values, keys.size, shortKeys, shortValues, false, limit) < all) {
        last = keys.bytes(keys.size - 1);
      }
      return new Stride(last, Math.min(limit, ofLong.visitedRows() + ofShort.visitedRows()));
    }
  }

  /** Merges more rows with so many last rows of the vectors, and returns how many it has kept. */
  private static int interleave(
      BytesVector keys,
      BytesVector values,
      int count,
      BytesVector moreKeys,
      BytesVector moreValues,
      boolean backward,
      int limit) {
    BytesVector myKeys = takeLast(keys, count);
    BytesVector myValues = takeLast(values, count);
    int kept = Math.min(limit, count + moreKeys.size);
    for (int mine = 0, more = 0; mine + more < kept; ) {
      if (more == moreKeys.size
          || (mine < count
              && (RowOrder.compareBytes(myKeys, mine, moreKeys, more) < 0) != backward)) {
        keys.addFrom(myKeys, mine);
        values.addFrom(myValues, mine++);
      } else {
        keys.addFrom(moreKeys, more);
        values.addFrom(moreValues, more++);
      }
    }
    return kept;
  }

  private static BytesVector takeLast(BytesVector vector, int count) {
    BytesVector last = new BytesVector();
    last.addRange(vector, vector.size - count, vector.size);
    vector.size -= count;
    return last;
  }

  private static KeyRange rest(KeyRange range, byte @Nullable [] after) {
    return after == null || Arrays.compareUnsigned(after, range.from()) < 0
        ? range
        : new KeyRange(TreeReader.after(after), range.to());
  }

  private static KeyRange upTo(KeyRange range, byte @Nullable [] last) {
    return last == null || (range.to() != null && Arrays.compareUnsigned(last, range.to()) >= 0)
        ? range
        : new KeyRange(range.from(), TreeReader.after(last));
  }

  static InvariantViolation takenBackTooOften(TableId table, long count) {
    return new InvariantViolation("%s holds a row %d times".formatted(table, count));
  }
}
