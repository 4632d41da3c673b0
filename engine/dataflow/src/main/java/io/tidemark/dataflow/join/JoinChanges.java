package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;

/** One side's net changes in an epoch, chained by join key. */
final class JoinChanges {
  static final int NONE = -1;

  /** Rows that are longer than this are seldom equal, and cost much to compare. */
  private static final int MAX_NARROW_BYTES = 40;

  private final RowFormat format;
  private final KeyCodec keyCodec;
  private final boolean allowsRepeats;
  private final int[] nullRejectingColumns;
  private final KeyTable distinctRows = new KeyTable();
  private final KeyTable distinctKeys = new KeyTable();
  private final BytesVector rows = new BytesVector();
  private final BytesVector rowKeys = new BytesVector();
  private Vector[] columns = {};
  private int[] numbers = {};
  private int[] inputRows = {};
  private int[] counts = {};
  private long[] bytes = {};
  private long allBytes;

  long[] weights = {};

  /** For each change, how many rows of the other side it has matched. */
  long[] matches = {};

  /** For each key, its first change. Changes that a NULL keeps from matching are in no chain. */
  int[] first = {};

  /** For each change, the next one with its key. */
  int[] next = {};

  /** Makes changes in which a row may occur more than once if the side allows repeats. */
  JoinChanges(List<SqlType> types, List<Integer> key, boolean nullsMatch, boolean allowsRepeats) {
    this.allowsRepeats = allowsRepeats;
    format = new RowFormat(types, key);
    keyCodec = KeyCodec.of(types, key);
    nullRejectingColumns =
        key.stream().filter(_ -> !nullsMatch).mapToInt(Integer::intValue).toArray();
  }

  /** Takes rows that start with their join key. They must last for as long as the changes do. */
  void load(Records input) {
    net(input);
    columns = format.decodeWhole(rows, null, size());
    matches = Scratch.atLeast(matches, size());
    Arrays.fill(matches, 0, size(), 0);
    chain();
  }

  /** Takes only keys, whose stored rows are then read for their own sake. */
  void loadKeys(BytesVector keys) {
    distinctKeys.clear();
    distinctKeys.intern(keys, new int[keys.size]);
    counts = new int[keys.size];
    bytes = new long[keys.size];
  }

  int size() {
    return rows.size;
  }

  /** Returns the size of all rows. */
  long bytes() {
    return allBytes;
  }

  int countOf(int key) {
    return counts[key];
  }

  /** Returns the size of the rows of a key's changes. */
  long bytesOf(int key) {
    return bytes[key];
  }

  BytesVector keys() {
    return distinctKeys.keys();
  }

  /** Returns each change's join key and the rest of its row. */
  BytesVector rows() {
    return rows;
  }

  Vector[] columns() {
    return columns;
  }

  private void net(Records input) {
    numbers = Scratch.atLeast(numbers, input.size());
    inputRows = Scratch.atLeast(inputRows, input.size());
    weights = Scratch.atLeast(weights, input.size());
    if (allowsRepeats && areWideAndDiffer(input.keys)) {
      for (int row = 0; row < input.size(); row++) {
        inputRows[row] = row;
        weights[row] = Counts.read(input.values, row);
      }
      rows.select(input.keys, inputRows, input.size());
      return;
    }
    Arrays.fill(weights, 0, input.size(), 0);
    distinctRows.clear();
    distinctRows.intern(input.keys, numbers);
    for (int row = 0; row < input.size(); row++) {
      inputRows[numbers[row]] = row;
      weights[numbers[row]] = Math.addExact(weights[numbers[row]], Counts.read(input.values, row));
    }
    int size = 0;
    for (int number = 0; number < distinctRows.size(); number++) {
      inputRows[size] = inputRows[number];
      weights[size] = weights[number];
      size += weights[number] == 0 ? 0 : 1;
    }
    rows.select(input.keys, inputRows, size);
  }

  /** Judges by neighbours, which finds a flood of equal rows. */
  private static boolean areWideAndDiffer(BytesVector rows) {
    for (int row = 1; row < rows.size; row++) {
      if (rows.lengths[row] <= MAX_NARROW_BYTES || Slices.equal(rows, row - 1, rows, row)) {
        return false;
      }
    }
    return true;
  }

  private void chain() {
    int matchable = 0;
    allBytes = 0;
    for (int change = 0; change < size(); change++) {
      inputRows[matchable] = change;
      matchable += canMatch(change) ? 1 : 0;
      allBytes += rows.lengths[change];
    }
    rowKeys.select(rows, inputRows, matchable);
    keyCodec.measure(rowKeys, rowKeys.lengths);
    distinctKeys.clear();
    distinctKeys.intern(rowKeys, numbers);
    int keyCount = distinctKeys.size();
    next = Scratch.atLeast(next, size());
    first = Scratch.atLeast(first, keyCount);
    counts = Scratch.atLeast(counts, keyCount);
    bytes = Scratch.atLeast(bytes, keyCount);
    Arrays.fill(first, 0, keyCount, NONE);
    Arrays.fill(counts, 0, keyCount, 0);
    Arrays.fill(bytes, 0, keyCount, 0);
    for (int i = 0; i < matchable; i++) {
      int key = numbers[i];
      int change = inputRows[i];
      next[change] = first[key];
      first[key] = change;
      counts[key]++;
      bytes[key] += rows.lengths[change];
    }
  }

  private boolean canMatch(int change) {
    for (int column : nullRejectingColumns) {
      if (columns[column].nulls[change]) {
        return false;
      }
    }
    return true;
  }
}
