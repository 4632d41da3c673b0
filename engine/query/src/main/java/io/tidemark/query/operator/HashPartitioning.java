package io.tidemark.query.operator;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;

/**
 * Brings the rows with equal keys together.
 *
 * @param depth how often the rows have been divided before
 */
record HashPartitioning(List<Field> key, int partCount, int depth) implements Partitioning {
  private static final double ONE_KEY_SHARE = 0.9;

  @Override
  public void assign(Batch rows, BytesVector scratch, int[] parts) {
    BytesVector keys = scratch;
    if (key.size() == 1 && rows.column(key.getFirst().column()) instanceof BytesVector strings) {
      keys = strings;
    } else {
      scratch.clear();
      new KeyCodec(key).encode(rows, scratch);
    }
    for (int row = 0; row < rows.size(); row++) {
      // The top bits pick the shard, so they are alike in a page, and hash tables use the lowest.
      long hash = keys.nulls[row] ? 0 : Hashing.hash(keys, row);
      long bits = Long.rotateLeft(hash, 12 + Byte.SIZE * depth) >>> Integer.SIZE;
      parts[row] = (int) ((bits * partCount) >>> Integer.SIZE);
    }
  }

  /** Only most rows need to have it. The others are too few to matter. */
  @Override
  public boolean hasOneKey(int part, double share) {
    return share > ONE_KEY_SHARE;
  }
}
