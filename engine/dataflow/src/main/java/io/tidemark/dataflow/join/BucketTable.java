package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of one side that can match, each with its count and its number of matches.
 *
 * <p>Most keys have few rows. These lie in one value of a table without order, as a {@link Bucket}.
 * A key with many has an empty value there, and its rows are in the {@link Overflow}.
 */
final class BucketTable implements SideTable {
  /** The whole value is stored again at each change, which above this costs more than a scan. */
  private static final int MAX_BUCKET_BYTES = 256;

  private static final int MAX_BUCKET_ROWS = MAX_BUCKET_BYTES / 3;
  private static final int MAX_CHANGES_PER_BUCKET = 32;

  private final TableId table;
  private final boolean forgetsMatched;
  private final Overflow overflow;
  private final JoinPage page = new JoinPage();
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
  BucketTable(TableId table, boolean forgetsMatched) {
    this.table = table;
    this.forgetsMatched = forgetsMatched;
    overflow = new Overflow(table);
  }

  @Override
  public void open(BytesVector joinKeys, ShardWriter state) {
    askedKeys = joinKeys;
    found.clear();
    state.get(table, joinKeys, found);
  }

  @Override
  public FanOut measure(JoinChanges changes, long maxBytes, ShardWriter state) {
    FanOut fanOut = new FanOut();
    for (int key = 0; key < askedKeys.size; key++) {
      if (hasOverflowed(key)) {
        overflow.measure(changes, key, fanOut, maxBytes, state);
      } else if (!found.isNull(key)) {
        fanOut.add(
            changes,
            key,
            Bucket.rowCount(found.data, found.starts[key], found.starts[key] + found.lengths[key]),
            found.lengths[key]);
      }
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
    readsOverflow = false;
    overflowing.clear();
    for (int key = 0; key < askedKeys.size; key++) {
      if (hasOverflowed(key)) {
        overflowing.set(key);
      } else if (!found.isNull(key) && from == null) {
        addBucketToPage(askedKeys, key);
        if (page.size() > JoinPage.CAPACITY - MAX_BUCKET_ROWS) {
          page.handOver(pages);
        }
      }
    }
    page.handOver(pages);
    readsOverflow = true;
    for (int key = overflowing.nextSetBit(from == null ? 0 : from.key());
        key >= 0 && (end == null || key <= end.key());
        key = overflowing.nextSetBit(key + 1)) {
      byte[] stop =
          overflow.read(
              changes,
              key,
              from != null && from.key() == key ? from.after() : null,
              end != null && end.key() == key ? end.after() : null,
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

  @Override
  public void writeMatches(JoinPage changed, ShardWriter state) {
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
      end = changed.endOfKey(first);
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

  @Override
  public void write(JoinChanges changes, ShardWriter state) {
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
  private boolean updateBucket(JoinChanges changes, int key) {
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
          change != JoinChanges.NONE;
          change = changes.next[change], bit <<= 1) {
        if (Slices.equal(page.rows, row, changes.rows(), change)) {
          count = Counts.sum(count, changes.weights[change], table);
          usedChanges |= bit;
        }
      }
      addToBucket(count, page.matches[row], page.rows, row, keyLength);
    }
    for (int change = changes.first[key];
        change != JoinChanges.NONE;
        change = changes.next[change], usedChanges >>= 1) {
      if ((usedChanges & 1) == 0 && keeps(changes.matches[change])) {
        addToBucket(
            Counts.sum(0, changes.weights[change], table),
            changes.matches[change],
            changes.rows(),
            change,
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
    Bucket.addTo(
        page, joinKeys, key, found.data, found.starts[key], found.starts[key] + found.lengths[key]);
  }

  private void addToBucket(long count, long matches, BytesVector rows, int row, int keyLength) {
    if (count > 0 && keeps(matches)) {
      bucketBytes = Bucket.append(values, bucketBytes, count, matches, rows, row, keyLength);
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
