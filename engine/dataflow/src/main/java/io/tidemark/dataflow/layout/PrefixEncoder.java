package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the first columns of a stored key. */
final class PrefixEncoder implements KeyEncoder {
  private final KeyCodec codec;
  private final @Nullable Partitioner partitioner;

  PrefixEncoder(StoredLayout layout, List<Field> key, int shardCount) {
    codec = new KeyCodec(IntStream.range(0, key.size()).mapToObj(i -> key.get(i).at(i)).toList());
    Distribution.Banded bands = layout.bands();
    if (key.size() < layout.bandKeyLength()) {
      partitioner = null;
    } else if (bands == null) {
      partitioner = Partitioner.of(codec.types(), layout.shardKeyLength(), shardCount);
    } else if (key.size() < bands.shardKeyLength()) {
      partitioner = Partitioner.toBandStart(bands, key, shardCount);
    } else {
      partitioner = Partitioner.inBands(bands, key, shardCount);
    }
  }

  @Override
  public int[] encode(Vector[] columns, int rowCount, BytesVector keys) {
    keys.clear();
    codec.encode(columns, null, rowCount, keys);
    return partitioner == null ? new int[rowCount] : partitioner.shardsOf(keys);
  }
}
