package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowOrder;
import java.util.Arrays;
import java.util.List;

/** The right rows of a join, found by key in the order in which they came. */
final class JoinTable {
  static final int NONE = -1;

  private static final int INDEX_BYTES_PER_ROW = 32;

  private final KeyCodec codec;
  private final RowBuffer rows;
  private final BytesVector keys = new BytesVector();
  private int[] hashes = new int[0];
  private int[] firstInBucket = new int[0];
  private int[] following = new int[0];
  private int mask;

  JoinTable(Shape shape, List<Integer> keyColumns) {
    codec = KeyCodec.of(shape.types(), keyColumns);
    rows = new RowBuffer(shape);
  }

  void clear() {
    rows.clear();
    keys.clear();
  }

  void add(Batch batch) {
    int first = keys.size;
    rows.addAll(batch);
    codec.encode(batch, keys);
    hashes = Scratch.atLeast(hashes, keys.size);
    for (int row = first; row < keys.size; row++) {
      hashes[row] = (int) Hashing.hash(keys, row);
    }
  }

  /** Makes the rows findable, once all have been added. */
  void index() {
    int buckets = 2 * Integer.highestOneBit(keys.size | 1);
    mask = buckets - 1;
    firstInBucket = Scratch.atLeast(firstInBucket, buckets);
    following = Scratch.atLeast(following, keys.size);
    Arrays.fill(firstInBucket, 0, buckets, NONE);
    for (int row = keys.size - 1; row >= 0; row--) {
      following[row] = firstInBucket[hashes[row] & mask];
      firstInBucket[hashes[row] & mask] = row;
    }
  }

  /** Returns the first row with a key, or {@link #NONE}. */
  int first(BytesVector probes, int probe) {
    int hash = (int) Hashing.hash(probes, probe);
    return find(firstInBucket[hash & mask], hash, probes, probe);
  }

  /** Returns the next row with the same key, or {@link #NONE}. */
  int after(int row) {
    return find(following[row], hashes[row], keys, row);
  }

  Batch rows() {
    return rows.batch();
  }

  long sizeBytes() {
    return rows.sizeBytes() + keys.used + (long) INDEX_BYTES_PER_ROW * rows.size();
  }

  private int find(int from, int hash, BytesVector probes, int probe) {
    int row = from;
    while (row != NONE
        && (hashes[row] != hash || RowOrder.compareBytes(keys, row, probes, probe) != 0)) {
      row = following[row];
    }
    return row;
  }
}
