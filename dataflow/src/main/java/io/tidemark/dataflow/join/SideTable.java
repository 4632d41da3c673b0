package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of one side that can match, each with its count and its number of matches.
 *
 * <p>Most keys have few rows. These lie in one value of a table without order, each as its count,
 * its matches, and the length and bytes of what follows its key. A key with many has an empty value
 * there, and its rows are in the {@link Overflow}.
 */
final class SideTable {
  /** The whole value is stored again at each change, which above this costs more than a scan. */
  private static final int MAX_BUCKET_BYTES = 256;

  private static final int MAX_BUCKET_ROWS = MAX_BUCKET_BYTES / 3;
  private static final int MAX_CHANGES_PER_BUCKET = 32;

  private final TableId table;
  private final boolean forgetsMatched;
  private final Overflow overflow;
  private final Page page = new Page();
  private final BytesVector found = new BytesVector();
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private final BitSet overflowing = new BitSet();
  private BytesVector askedKeys = new BytesVector();
  private boolean readsOverflow;

  /** The bytes and rows of the bucket that is being written. */
  private int bucketBytes;

  private int bucketRows;

  /**
   * Makes a side whose state is this table and an ordered one with the next part number.
   *
   * @param forgetsMatched whether a row that has a match can never matter again
   */
  SideTable(TableId table, boolean forgetsMatched) {
    this.table = table;
    this.forgetsMatched = forgetsMatched;
    overflow = new Overflow(table);
  }

  /** The last row that was read of a key that has many. */
  record Position(int key, byte[] row) {}

  /** Fetches the values of some keys, for {@link #measure} and {@link #read}. */
  void open(BytesVector joinKeys, ShardWriter state) {
    askedKeys = joinKeys;
    found.clear();
    state.get(table, joinKeys, found);
  }

  /** Counts the pairs that the changes would make. Beyond a limit it gives a lower bound. */
  FanOut measure(Changes changes, long maxBytes, ShardWriter state) {
    FanOut fanOut = new FanOut();
    for (int key = 0; key < askedKeys.size; key++) {
      if (hasOverflowed(key)) {
        overflow.measure(changes, key, fanOut, maxBytes, state);
      } else if (!found.isNull(key)) {
        fanOut.add(changes, key, rowsInBucket(key), found.lengths[key]);
      }
    }
    return fanOut;
  }

  /**
   * Hands over the rows of the open keys, from a position on, until a page is answered with false.
   *
   * @return where to go on, or null at the end
   */
  @Nullable Position read(@Nullable Position from, ShardWriter state, Predicate<Page> pages) {
    readsOverflow = false;
    overflowing.clear();
    for (int key = 0; key < askedKeys.size; key++) {
      if (hasOverflowed(key)) {
        overflowing.set(key);
      } else if (!found.isNull(key) && from == null) {
        addBucketToPage(askedKeys, key);
        if (page.size() > Page.CAPACITY - MAX_BUCKET_ROWS) {
          page.handOver(pages);
        }
      }
    }
    page.handOver(pages);
    readsOverflow = true;
    for (int key = overflowing.nextSetBit(from == null ? 0 : from.key);
        key >= 0;
        key = overflowing.nextSetBit(key + 1)) {
      byte[] stop =
          overflow.read(
              askedKeys,
              key,
              from != null && from.key == key ? from.row : null,
              page,
              state,
              pages);
      if (stop != null) {
        return new Position(key, stop);
      }
    }
    page.handOver(pages);
    if (forgetsMatched) {
      overflow.releaseEmpty(askedKeys, overflowing, state);
    }
    return null;
  }

  private int rowsInBucket(int key) {
    int rows = 0;
    for (int at = found.starts[key]; at < found.starts[key] + found.lengths[key]; rows++) {
      int lengthAt = Varints.skip(found.data, Varints.skip(found.data, at));
      at = Varints.skip(found.data, lengthAt) + (int) Varints.read(found.data, lengthAt);
    }
    return rows;
  }

  /** Stores the numbers of matches that changed in a page that is being handed over. */
  void writeMatches(Page changed, ShardWriter state) {
    if (readsOverflow) {
      for (int row = 0; row < changed.size(); row++) {
        if (changed.matches[row] != changed.storedMatches[row]) {
          overflow.set(changed, row, keeps(changed.matches[row]));
        }
      }
      overflow.flush(state);
      return;
    }
    keys.clear();
    values.clear();
    for (int first = 0, end; first < changed.size(); first = end) {
      int key = changed.keys[first];
      for (end = first; end < changed.size() && changed.keys[end] == key; ) {
        end++;
      }
      if (!Arrays.equals(changed.matches, first, end, changed.storedMatches, first, end)) {
        for (int row = first; row < end; row++) {
          addToBucket(
              changed.counts[row], changed.matches[row], changed.rows, row, askedKeys.lengths[key]);
        }
        finishBucket(askedKeys, key);
      }
    }
    state.put(table, keys, values);
  }

  void write(Changes changes, ShardWriter state) {
    BytesVector joinKeys = changes.keys();
    found.clear();
    state.get(table, joinKeys, found);
    keys.clear();
    values.clear();
    overflowing.clear();
    for (int key = 0; key < joinKeys.size; key++) {
      if (hasOverflowed(key)) {
        overflowing.set(key);
      } else if (!updateBucket(changes, key)) {
        for (int row = 0; row < page.size(); row++) {
          overflow.set(page, row, true);
        }
        overflowing.set(key);
        keys.addFrom(joinKeys, key);
        values.addWritten(0);
      }
      page.rows.clear();
    }
    state.put(table, keys, values);
    if (!overflowing.isEmpty()) {
      overflow.flush(state);
      overflow.apply(changes, overflowing, change -> keeps(changes.matches[change]), state);
    }
  }

  /** Returns false, with the key's old rows in the page, if they and its changes are too many. */
  private boolean updateBucket(Changes changes, int key) {
    BytesVector joinKeys = changes.keys();
    int keyLength = joinKeys.lengths[key];
    if (!found.isNull(key)) {
      addBucketToPage(joinKeys, key);
    }
    if (changes.countOf(key) > MAX_CHANGES_PER_BUCKET) {
      return false;
    }
    long usedChanges = 0;
    for (int row = 0; row < page.size(); row++) {
      long count = page.counts[row];
      long bit = 1;
      for (int change = changes.first[key];
          change != Changes.NONE;
          change = changes.next[change], bit <<= 1) {
        if (Slices.equal(page.rows, row, changes.rows(), changes.rowOf(change))) {
          count = Counts.sum(count, changes.weights[change], table);
          usedChanges |= bit;
        }
      }
      addToBucket(count, page.matches[row], page.rows, row, keyLength);
    }
    for (int change = changes.first[key];
        change != Changes.NONE;
        change = changes.next[change], usedChanges >>= 1) {
      if ((usedChanges & 1) == 0 && keeps(changes.matches[change])) {
        addToBucket(
            Counts.sum(0, changes.weights[change], table),
            changes.matches[change],
            changes.rows(),
            changes.rowOf(change),
            keyLength);
      }
    }
    boolean fits = bucketRows < 2 || bucketBytes <= MAX_BUCKET_BYTES;
    if (fits && (bucketRows > 0 || page.size() > 0)) {
      finishBucket(joinKeys, key);
    }
    bucketBytes = 0;
    bucketRows = 0;
    return fits;
  }

  private boolean keeps(long matches) {
    return matches == 0 || !forgetsMatched;
  }

  private boolean hasOverflowed(int key) {
    return !found.isNull(key) && found.lengths[key] == 0;
  }

  private void addBucketToPage(BytesVector joinKeys, int key) {
    byte[] data = found.data;
    int at = found.starts[key];
    while (at < found.starts[key] + found.lengths[key]) {
      int matchesAt = Varints.skip(data, at);
      int lengthAt = Varints.skip(data, matchesAt);
      int restAt = Varints.skip(data, lengthAt);
      int length = (int) Varints.read(data, lengthAt);
      page.describe(page.size(), key, Varints.read(data, at), Varints.read(data, matchesAt));
      Words.appendJoined(page.rows, joinKeys, key, data, restAt, length);
      at = restAt + length;
    }
  }

  private void addToBucket(long count, long matches, BytesVector rows, int row, int keyLength) {
    if (count > 0 && keeps(matches)) {
      int length = rows.lengths[row] - keyLength;
      values.reserveBytes(bucketBytes + 3 * Varints.MAX_BYTES + length);
      int at = Varints.write(values.data, values.used + bucketBytes, count);
      at = Varints.write(values.data, Varints.write(values.data, at, matches), length);
      System.arraycopy(rows.data, rows.starts[row] + keyLength, values.data, at, length);
      bucketBytes = at + length - values.used;
      bucketRows++;
    }
  }

  private void finishBucket(BytesVector joinKeys, int key) {
    keys.addFrom(joinKeys, key);
    if (bucketRows == 0) {
      values.addNull();
    } else {
      values.addWritten(bucketBytes);
    }
    bucketBytes = 0;
    bucketRows = 0;
  }
}
