package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;

/** The rows of one batch, chained by their partition from the last to the first. */
final class PartitionChains {
  static final int NONE = -1;

  private final KeyCodec codec;
  private final BytesVector rowKeys = new BytesVector();
  private final KeyTable keys = new KeyTable();
  private Batch batch = new Batch(new Vector[0], 0);
  private int[] partitionOf = {};
  private int[] lastRows = {};
  private int[] earlierRows = {};

  PartitionChains(Rel.TopN topN) {
    codec = KeyCodec.of(topN.input().types(), topN.partition());
  }

  void load(Batch input) {
    batch = input;
    keys.clear();
    rowKeys.clear();
    codec.encode(input, rowKeys);
    partitionOf = Scratch.atLeast(partitionOf, input.size());
    earlierRows = Scratch.atLeast(earlierRows, input.size());
    keys.intern(rowKeys, partitionOf);
    lastRows = Scratch.atLeast(lastRows, size());
    Arrays.fill(lastRows, 0, size(), NONE);
    for (int row = 0; row < input.size(); row++) {
      earlierRows[row] = lastRows[partitionOf[row]];
      lastRows[partitionOf[row]] = row;
    }
  }

  int size() {
    return keys.size();
  }

  BytesVector keys() {
    return keys.keys();
  }

  byte[] key(int partition) {
    return keys.keys().bytes(partition);
  }

  int last(int partition) {
    return lastRows[partition];
  }

  int before(int row) {
    return earlierRows[row];
  }

  long weight(int row) {
    return batch.weight(row);
  }
}
