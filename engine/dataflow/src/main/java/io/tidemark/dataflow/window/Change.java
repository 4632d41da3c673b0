package io.tidemark.dataflow.window;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * So many copies of a row are to come or go. With none, its partition is only visited.
 *
 * @param firstWord with the second, the start of the key, which settles most comparisons
 */
record Change(byte[] partition, byte[] key, long weight, long firstWord, long secondWord) {
  /** Returns each partition's rows, once each and in order. The partitions have no useful order. */
  static List<List<Change>> byPartition(
      BytesVector rows, IntToLongFunction weights, KeyCodec partitions) {
    int[] lengths = new int[rows.size];
    partitions.measure(rows, lengths);
    // Sorting numbers is quick, and leaves only the rows with the same hash to compare.
    long[] hashesAndRows = new long[rows.size];
    for (int row = 0; row < rows.size; row++) {
      hashesAndRows[row] = Hashing.hash(rows.data, rows.starts[row], lengths[row]) << 32 | row;
    }
    Arrays.sort(hashesAndRows);
    List<List<Change>> all = new ArrayList<>();
    for (int from = 0, to = 1; from < rows.size; to++) {
      if (to < rows.size && hashesAndRows[to] >> 32 == hashesAndRows[from] >> 32) {
        continue;
      }
      Change[] changes = new Change[to - from];
      byte[] partition = {};
      for (int i = 0; i < changes.length; i++) {
        int row = (int) hashesAndRows[from + i];
        changes[i] = of(rows, row, lengths[row], weights.applyAsLong(row), partition);
        partition = changes[i].partition;
      }
      if (changes.length == 1) {
        all.add(Arrays.asList(changes));
      } else {
        addSorted(changes, all);
      }
      from = to;
    }
    return all;
  }

  private static Change of(BytesVector rows, int row, int length, long weight, byte[] likely) {
    int start = rows.starts[row];
    int at = start + length;
    byte[] key = Arrays.copyOfRange(rows.data, at, start + rows.lengths[row]);
    return new Change(
        likely.length == length && Words.equal(likely, 0, rows.data, start, length)
            ? likely
            : Arrays.copyOfRange(rows.data, start, at),
        key,
        weight,
        key.length > 0 ? Words.sortable(rows.data, at, key.length) : Long.MIN_VALUE,
        key.length > Long.BYTES
            ? Words.sortable(rows.data, at + Long.BYTES, key.length - Long.BYTES)
            : Long.MIN_VALUE);
  }

  private static void addSorted(Change[] changes, List<List<Change>> all) {
    Arrays.sort(changes, Change::compare);
    int first = 0;
    int end = 1;
    for (int i = 1; i < changes.length; i++) {
      Change last = changes[end - 1];
      Change next = changes[i];
      if (compare(last, next) == 0) {
        long weight = Math.addExact(last.weight, next.weight);
        changes[end - 1] =
            new Change(last.partition, last.key, weight, last.firstWord, last.secondWord);
        continue;
      }
      if (!Arrays.equals(last.partition, next.partition)) {
        all.add(Arrays.asList(Arrays.copyOfRange(changes, first, end)));
        first = end;
      }
      changes[end++] = next;
    }
    all.add(Arrays.asList(Arrays.copyOfRange(changes, first, end)));
  }

  private static int compare(Change a, Change b) {
    if (!Arrays.equals(a.partition, b.partition)) {
      return Arrays.compareUnsigned(a.partition, b.partition);
    } else if (a.firstWord != b.firstWord) {
      return Long.compare(a.firstWord, b.firstWord);
    }
    return a.secondWord != b.secondWord
        ? Long.compare(a.secondWord, b.secondWord)
        : Arrays.compareUnsigned(a.key, b.key);
  }

  int bytes() {
    return partition.length + key.length;
  }
}
