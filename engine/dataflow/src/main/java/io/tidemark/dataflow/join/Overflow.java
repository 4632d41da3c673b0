package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the keys that have too many for one value. An ordered table maps each whole row,
 * which starts with its join key, to its count and its matches.
 */
final class Overflow {
  /** Pairing can stop only between pages. */
  private static final int PAGE_ROWS = 256;

  /** A page ends early once its pairs take this much. */
  private static final long PAGE_PAIR_BYTES = 256 << 10;

  /** Counting on costs little beside storing the changes, and shows a join that is hopeless. */
  private static final int SURVEYED_ROWS_PER_CHANGE = 16;

  private final TableId buckets;
  private final TableId table;
  private final BytesVector keys = new BytesVector();
  private final BytesVector oldValues = new BytesVector();
  private final BytesVector values = new BytesVector();
  private final Records scanned = new Records();
  private final BitSet shrunk = new BitSet();
  private int[] written = {};

  Overflow(TableId buckets) {
    this.buckets = buckets;
    table = new TableId(buckets.relation(), buckets.part() + 1, true);
  }

  /** Adds one key's pairs. Once they take too many bytes, it reads only so far. */
  void measure(JoinChanges changes, int key, FanOut fanOut, long maxBytes, ShardWriter state) {
    KeyRange range = KeyRange.prefixed(changes.keys().bytes(key));
    byte[] after = null;
    long extraRows = (long) SURVEYED_ROWS_PER_CHANGE * changes.countOf(key);
    while (fanOut.bytes() <= maxBytes || (extraRows -= PAGE_ROWS) >= 0) {
      boolean more = state.scanPage(table, range, after, PAGE_ROWS, scanned.keys, scanned.values);
      fanOut.add(changes, key, scanned.size(), scanned.keys.used);
      for (int row = 0; row < scanned.size(); row++) {
        fanOut.noteRow(scanned.keys.lengths[row]);
      }
      after = more ? scanned.keys.bytes(scanned.size() - 1) : null;
      if (after == null) {
        return;
      }
    }
  }

  /**
   * Adds the rows of one key after a given one to a page, which is handed over whenever it is full.
   *
   * @param last the last row that is wanted, or null for all
   * @return the last row of the page after which no more were wanted, or null
   */
  byte @Nullable [] read(
      JoinChanges changes,
      int key,
      byte @Nullable [] from,
      byte @Nullable [] last,
      JoinPage page,
      ShardWriter state,
      Predicate<JoinPage> pages) {
    byte[] joinKey = changes.keys().bytes(key);
    KeyRange range =
        last == null
            ? KeyRange.prefixed(joinKey)
            : new KeyRange(joinKey, Arrays.copyOf(last, last.length + 1));
    BytesVector rows = scanned.keys;
    BytesVector counts = scanned.values;
    for (byte[] after = from; ; after = rows.bytes(rows.size - 1)) {
      boolean more = state.scanPage(table, range, after, PAGE_ROWS - page.size(), rows, counts);
      for (int row = 0; row < rows.size; row++) {
        int at = counts.starts[row];
        page.describe(
            page.size(),
            key,
            Varints.read(counts.data, at),
            Varints.read(counts.data, Varints.skip(counts.data, at)));
        page.rows.addFrom(rows, row);
        page.pairBytes += (long) changes.countOf(key) * rows.lengths[row] + changes.bytesOf(key);
        if ((page.size() == PAGE_ROWS || page.pairBytes >= PAGE_PAIR_BYTES)
            && !page.handOver(pages)) {
          return rows.bytes(row);
        }
      }
      if (!more) {
        return null;
      }
    }
  }

  /** Stores or deletes a page's row at the next {@link #flush}. */
  void set(JoinPage page, int row, boolean kept) {
    keys.addFrom(page.rows, row);
    addValue(kept ? page.counts[row] : 0, page.matches[row]);
  }

  void flush(ShardWriter state) {
    state.put(table, keys, values);
    keys.clear();
    values.clear();
  }

  /** Applies those changes of some keys that are kept. */
  void apply(JoinChanges changes, BitSet chosenKeys, IntPredicate kept, ShardWriter state) {
    written = Scratch.atLeast(written, changes.size());
    shrunk.clear();
    chosenKeys.stream()
        .forEach(key -> {
          boolean grows = false;
          for (int change = changes.first[key];
              change != JoinChanges.NONE;
              change = changes.next[change]) {
            if (kept.test(change)) {
              written[keys.size] = change;
              keys.addFrom(changes.rows(), change);
              grows |= changes.weights[change] > 0;
            }
          }
          shrunk.set(key, !grows);
        });
    oldValues.clear();
    state.get(table, keys, oldValues);
    for (int i = 0; i < keys.size; i++) {
      addValue(
          Counts.sum(oldCount(i), changes.weights[written[i]], table), changes.matches[written[i]]);
    }
    flush(state);
    releaseEmpty(changes.keys(), shrunk, state);
  }

  /** Deletes the marks of those of some keys that have no row left. */
  void releaseEmpty(BytesVector joinKeys, BitSet chosenKeys, ShardWriter state) {
    BytesVector ignored = new BytesVector();
    chosenKeys.stream()
        .filter(key ->
            state.scan(table, KeyRange.prefixed(joinKeys.bytes(key)), null, 1, ignored, oldValues)
                == 0)
        .forEach(key -> {
          keys.addFrom(joinKeys, key);
          values.addNull();
        });
    state.put(buckets, keys, values);
    keys.clear();
    values.clear();
  }

  private long oldCount(int row) {
    return oldValues.isNull(row) ? 0 : Varints.read(oldValues.data, oldValues.starts[row]);
  }

  private void addValue(long count, long matches) {
    if (count == 0) {
      values.addNull();
      return;
    }
    values.reserveBytes(2 * Varints.MAX_BYTES);
    values.addWritten(
        Varints.write(values.data, Varints.write(values.data, values.used, count), matches)
            - values.used);
  }
}
