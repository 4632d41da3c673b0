package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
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

  PrefixEncoder(List<Field> key, int shardKeyLength, int shardCount) {
    codec = new KeyCodec(IntStream.range(0, key.size()).mapToObj(i -> key.get(i).at(i)).toList());
    List<SqlType> types = codec.types();
    partitioner =
        shardKeyLength > types.size() ? null : Partitioner.of(types, shardKeyLength, shardCount);
  }

  @Override
  public int[] encode(Vector[] columns, int rowCount, BytesVector keys) {
    keys.clear();
    codec.encode(columns, null, rowCount, keys);
    return partitioner == null
        ? IntStream.generate(() -> -1).limit(rowCount).toArray()
        : partitioner.shardsOf(keys);
  }
}
