package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;

/** The net changes of a batch as sorted strings, chained by partition. */
final class PartitionedChanges {
  static final int NONE = -1;

  private final SortedFormat format;
  private final KeyCodec partitionCodec;
  private final Tally rows = new Tally();
  private final BytesVector partitionKeys = new BytesVector();
  private final KeyTable partitions = new KeyTable();
  private int size;
  private int[] rowNumbers = {};
  private int[] partitionOf = {};

  /** For each change, a row of the batch that has its values. */
  int[] inputRows = {};

  /** For each partition its first change, and for each change the next one. */
  int[] first = {};

  int[] next = {};

  PartitionedChanges(Rel.TopN topN, SortedFormat format) {
    this.format = format;
    partitionCodec = KeyCodec.of(topN.input().types(), topN.partition());
  }

  void load(Batch input) {
    net(input);
    partitionKeys.clear();
    partitionCodec.encode(input.columns(), inputRows, size, partitionKeys);
    partitionOf = Scratch.atLeast(partitionOf, size);
    partitions.clear();
    partitions.intern(partitionKeys, partitionOf);
    first = Scratch.atLeast(first, partitions.size());
    next = Scratch.atLeast(next, size);
    Arrays.fill(first, 0, partitions.size(), NONE);
    for (int change = 0; change < size; change++) {
      next[change] = first[partitionOf[change]];
      first[partitionOf[change]] = change;
    }
  }

  private void net(Batch input) {
    rows.clear();
    inputRows = Scratch.atLeast(inputRows, input.size());
    rowNumbers = Scratch.atLeast(rowNumbers, input.size());
    BytesVector encoded = format.encode(input);
    for (int row = 0; row < input.size(); row++) {
      // Only a new string takes the number that this row is noted under.
      inputRows[rows.size()] = row;
      rows.add(encoded, row, input.weight(row));
    }
    size = 0;
    for (int number = 0; number < rows.size(); number++) {
      if (rows.weight(number) != 0) {
        rowNumbers[size] = number;
        inputRows[size++] = inputRows[number];
      }
    }
  }

  int size() {
    return size;
  }

  BytesVector partitions() {
    return partitions.keys();
  }

  long weight(int change) {
    return rows.weight(rowNumbers[change]);
  }

  byte[] data() {
    return rows.strings().data;
  }

  /** Returns where a change's string goes on after its partition. */
  int start(int change) {
    return rows.strings().starts[rowNumbers[change]] + partitionKeys.lengths[change];
  }

  int end(int change) {
    return rows.strings().starts[rowNumbers[change]] + rows.strings().lengths[rowNumbers[change]];
  }
}
