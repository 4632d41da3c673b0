package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.Rel;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;

/** Changes in the form of a {@link SortedFormat}, chained by partition. */
final class PartitionedChanges {
  static final int NONE = -1;

  private final KeyCodec partitionCodec;
  private final BytesVector partitionKeys = new BytesVector();
  private final KeyTable partitions = new KeyTable();
  private Records records = new Records();
  private int[] partitionOf = {};

  /** For each partition its first change, and for each change the next one. */
  int[] first = {};

  int[] next = {};

  PartitionedChanges(Rel.TopN topN) {
    partitionCodec = KeyCodec.of(topN.input().types(), topN.partition());
  }

  void load(Records input) {
    records = input;
    partitionKeys.reset(size());
    partitionKeys.data = data();
    System.arraycopy(input.keys.starts, 0, partitionKeys.starts, 0, size());
    partitionCodec.measure(input.keys, partitionKeys.lengths);
    partitionOf = Scratch.atLeast(partitionOf, size());
    partitions.clear();
    partitions.intern(partitionKeys, partitionOf);
    first = Scratch.atLeast(first, partitions.size());
    next = Scratch.atLeast(next, size());
    Arrays.fill(first, 0, partitions.size(), NONE);
    for (int change = 0; change < size(); change++) {
      next[change] = first[partitionOf[change]];
      first[partitionOf[change]] = change;
    }
  }

  int size() {
    return records.size();
  }

  BytesVector rows() {
    return records.keys;
  }

  BytesVector partitions() {
    return partitions.keys();
  }

  long weight(int change) {
    return Counts.read(records.values, change);
  }

  byte[] data() {
    return records.keys.data;
  }

  /** Returns where a change's string goes on after its partition. */
  int start(int change) {
    return records.keys.starts[change] + partitionKeys.lengths[change];
  }

  int length(int change) {
    return records.keys.lengths[change] - partitionKeys.lengths[change];
  }
}
