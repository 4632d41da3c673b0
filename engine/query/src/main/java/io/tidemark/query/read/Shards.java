package io.tidemark.query.read;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.query.ShardAccess;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Works out which shards a read of a whole relation must visit. */
final class Shards {
  private Shards() {}

  /** Returns the shards that may have rows of the relation. */
  static BitSet of(StoredLayout layout, ShardAccess access) {
    int shardCount = access.shardCount();
    return layout.spreadOf(0, shardCount) == shardCount
        ? access.shardsWith(layout.table())
        : band(layout, shardCount);
  }

  /** Returns the shards that the layout spreads rows over, whatever this process knows of them. */
  static BitSet band(StoredLayout layout, int shardCount) {
    int spread = layout.spreadOf(0, shardCount);
    int first =
        layout.isSingleton() || spread == shardCount
            ? Dataflow.SINGLETON_SHARD
            : layout.newKeyEncoder(0, shardCount).encode(new Vector[0], 1, new BytesVector())[0];
    BitSet band = new BitSet();
    for (int i = 0; i < spread; i++) {
      band.set((first + i) % shardCount);
    }
    return band;
  }

  /** Splits shards into those of each worker. */
  static List<int[]> byWorker(ShardAccess access, BitSet shards) {
    Map<Object, IntStream.Builder> groups = new LinkedHashMap<>();
    shards.stream()
        .forEach(shard ->
            groups.computeIfAbsent(access.workerOf(shard), _ -> IntStream.builder()).add(shard));
    return groups.values().stream().map(group -> group.build().toArray()).toList();
  }
}
