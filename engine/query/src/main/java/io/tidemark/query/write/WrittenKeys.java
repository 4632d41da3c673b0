package io.tidemark.query.write;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The keys that a change writes in one table, even with the values that they had. Each is a hash of
 * 64 bits, and each array is sorted. In a table without a key, a row is its own key.
 *
 * @param vacated those whose rows were deleted, or got another key
 * @param rewritten those whose rows were updated, and kept their key
 */
record WrittenKeys(long[] vacated, long[] rewritten, long[] added) {
  static final long[] NONE = {};

  /** Takes the sorted keys whose rows have left them, even if other rows have them now. */
  static WrittenKeys of(TableChange change, long[] vacatedKeys) {
    long[] removed = hashes(change.table(), change.removed());
    long[] vacated =
        change.table().primaryKey().isEmpty() ? removed : those(removed, vacatedKeys, true);
    long[] rewritten = those(removed, vacated, false);
    return new WrittenKeys(
        vacated, rewritten, those(hashes(change.table(), change.added()), rewritten, false));
  }

  static WrittenKeys vacating(BytesVector keys) {
    return new WrittenKeys(sorted(hashes(keys)), NONE, NONE);
  }

  static long[] hashes(Relation.Table table, RowLog rows) {
    StoredLayout layout = StoredLayouts.of(table);
    return sorted(rows.batches().map(layout::keysOf).flatMapToLong(WrittenKeys::hashes));
  }

  static LongStream hashes(BytesVector keys) {
    return IntStream.range(0, keys.size).mapToLong(row -> Hashing.hash(keys, row));
  }

  static long[] sorted(LongStream hashes) {
    return hashes.sorted().toArray();
  }

  /** Returns the keys that had a row before. */
  long[] removed() {
    return joined(vacated, rewritten);
  }

  WrittenKeys and(WrittenKeys other) {
    return new WrittenKeys(
        joined(vacated, other.vacated),
        joined(rewritten, other.rewritten),
        joined(added, other.added));
  }

  boolean isEmpty() {
    return vacated.length + rewritten.length + added.length == 0;
  }

  private static long[] joined(long[] some, long[] others) {
    return sorted(LongStream.concat(Arrays.stream(some), Arrays.stream(others)));
  }

  /** Returns the keys that are, or are not, among some sorted others. */
  static long[] those(long[] keys, long[] others, boolean among) {
    return Arrays.stream(keys)
        .filter(key -> (Arrays.binarySearch(others, key) >= 0) == among)
        .toArray();
  }
}
