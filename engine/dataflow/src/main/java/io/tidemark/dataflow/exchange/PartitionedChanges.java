package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;

/** Counted rows that start with the key of their partition, chained by that. */
public final class PartitionedChanges {
  public static final int NONE = -1;

  private final KeyCodec partitionCodec;
  private final BytesVector partitionKeys = new BytesVector();
  private final KeyTable partitions = new KeyTable();
  private Records records = new Records();
  private int[] partitionOf = {};

  /** For each partition its first change, and for each change the next one. */
  public int[] first = {};

  public int[] next = {};

  public PartitionedChanges(List<SqlType> types, List<Integer> partition) {
    partitionCodec = KeyCodec.of(types, partition);
  }

  public void load(Records input) {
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

  public int size() {
    return records.size();
  }

  public BytesVector rows() {
    return records.keys;
  }

  public BytesVector partitions() {
    return partitions.keys();
  }

  public long weight(int change) {
    return Counts.read(records.values, change);
  }

  public byte[] data() {
    return records.keys.data;
  }

  /** Returns where a change's string goes on after its partition. */
  public int start(int change) {
    return records.keys.starts[change] + partitionKeys.lengths[change];
  }

  public int length(int change) {
    return records.keys.lengths[change] - partitionKeys.lengths[change];
  }
}
