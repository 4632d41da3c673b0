package io.tidemark.bench.overload;

import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Sends half of all events to some items of one shard.
 *
 * @param count how many items, if the shard has that many
 */
record HotItems(int count, int shards) implements Trouble {
  private static final int SHARD = 1;

  @Override
  public Marketplace shape(Marketplace usual, long startMillis) {
    List<SqlType> types = List.of(SqlType.BIGINT);
    KeyCodec codec = KeyCodec.of(types);
    Partitioner partitioner = Partitioner.byWholeKey(shards);
    LongVector item = new LongVector();
    BytesVector key = new BytesVector();
    IntPredicate inShard =
        id -> {
          item.clear();
          key.clear();
          item.add(id);
          codec.encode(new Vector[] {item}, null, 1, key);
          return partitioner.shardsOf(key)[0] == SHARD % shards;
        };
    int[] items =
        IntStream.rangeClosed(1, usual.population().items()).filter(inShard).limit(count).toArray();
    if (items.length == 0) {
      throw new IllegalArgumentException("--keys is too small to give every shard an item");
    }
    return usual.withCraze(startMillis, items);
  }
}
