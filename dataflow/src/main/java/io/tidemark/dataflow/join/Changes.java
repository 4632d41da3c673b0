package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;

/** One side's net changes in an epoch, chained by join key. */
final class Changes {
  static final int NONE = -1;

  private final RowFormat format;
  private final int[] nullRejectingColumns;
  private final KeyTable distinctRows = new KeyTable();
  private final KeyTable distinctKeys = new KeyTable();
  private int size;
  private int[] rowNumbers = {};
  private int[] counts = {};
  private long[] bytes = {};

  /** For each change, a row of the input that has its values. */
  int[] inputRows = {};

  long[] weights = {};

  /** For each change, how many rows of the other side it has matched. */
  long[] matches = {};

  /** For each key, its first change. Changes that a NULL keeps from matching are in no chain. */
  int[] first = {};

  /** For each change, the next one with its key. */
  int[] next = {};

  Changes(RowFormat format, List<Integer> nullRejectingColumns) {
    this.format = format;
    this.nullRejectingColumns = nullRejectingColumns.stream().mapToInt(Integer::intValue).toArray();
  }

  void load(Batch input) {
    net(input);
    matches = Scratch.atLeast(matches, size);
    Arrays.fill(matches, 0, size, 0);
    chain(input.columns());
  }

  int size() {
    return size;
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

  /** Returns the strings that {@link #rowOf} points into, each a join key and the rest of a row. */
  BytesVector rows() {
    return distinctRows.keys();
  }

  int rowOf(int change) {
    return rowNumbers[change];
  }

  private void net(Batch input) {
    rowNumbers = Scratch.atLeast(rowNumbers, input.size());
    inputRows = Scratch.atLeast(inputRows, input.size());
    weights = Scratch.atLeast(weights, input.size());
    Arrays.fill(weights, 0, input.size(), 0);
    distinctRows.clear();
    distinctRows.intern(format.encodeWhole(input.columns(), null, input.size()), rowNumbers);
    for (int row = 0; row < input.size(); row++) {
      inputRows[rowNumbers[row]] = row;
      weights[rowNumbers[row]] += input.weight(row);
    }
    size = 0;
    for (int number = 0; number < distinctRows.size(); number++) {
      if (weights[number] != 0) {
        rowNumbers[size] = number;
        inputRows[size] = inputRows[number];
        weights[size++] = weights[number];
      }
    }
  }

  private void chain(Vector[] columns) {
    first = Scratch.atLeast(first, size);
    next = Scratch.atLeast(next, size);
    Arrays.fill(first, 0, size, NONE);
    counts = Scratch.atLeast(counts, size);
    bytes = Scratch.atLeast(bytes, size);
    Arrays.fill(counts, 0, size, 0);
    Arrays.fill(bytes, 0, size, 0);
    distinctKeys.clear();
    BytesVector keys = format.encodeKeys(columns, inputRows, size);
    for (int change = 0; change < size; change++) {
      if (canMatch(columns, inputRows[change])) {
        int key = distinctKeys.intern(keys.data, keys.starts[change], keys.lengths[change]);
        next[change] = first[key];
        first[key] = change;
        counts[key]++;
        bytes[key] += rows().lengths[rowNumbers[change]];
      }
    }
  }

  private boolean canMatch(Vector[] columns, int row) {
    for (int column : nullRejectingColumns) {
      if (columns[column].nulls[row]) {
        return false;
      }
    }
    return true;
  }
}
