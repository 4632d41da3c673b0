package io.tidemark.worker;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.ReplicaDigest;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import io.tidemark.types.codec.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads a store's replicas whole, so that the coordinators can compare them with others. */
final class ReplicaDigests {
  private static final int ROWS_PER_PAGE = 1024;

  private ReplicaDigests() {}

  /**
   * Returns each replica's digest at all its epochs, since any may be pinned or the last commit.
   */
  static List<ReplicaDigest> of(Store store) {
    List<ReplicaDigest> digests = new ArrayList<>();
    for (int shard : store.shards().stream().toArray()) {
      Shard replica = requireNonNull(store.shard(shard));
      List<TableId> tables = requireNonNull(replica.snapshot(replica.head())).tables();
      SortedMap<RelationId, Long> sums = new TreeMap<>();
      ShardReader later = null;
      for (Stamp stamp : replica.epochs().reversed()) {
        ShardReader reader = requireNonNull(replica.snapshot(stamp));
        if (later == null) {
          add(sums, 1, reader, tables);
        } else {
          add(sums, -1, later.changedSince(stamp.epoch(), false), tables);
          add(sums, 1, later.changedSince(stamp.epoch(), true), tables);
        }
        digests.add(new ReplicaDigest(shard, stamp.epoch(), new TreeMap<>(sums)));
        later = reader;
      }
    }
    return digests;
  }

  private static void add(
      SortedMap<RelationId, Long> sums, int sign, ShardReader reader, List<TableId> tables) {
    tables.forEach(table -> sums.merge(table.relation(), sign * sum(reader, table), Long::sum));
    sums.values().removeIf(sum -> sum == 0);
  }

  private static long sum(ShardReader reader, TableId table) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    long sum = 0;
    byte[] after = null;
    do {
      after = reader.stride(table, KeyRange.ALL, after, ROWS_PER_PAGE, keys, values).lastKey();
      for (int row = 0; row < keys.size; row++) {
        // A product ties each value to its key.
        sum += (Hashing.hash(keys, row) + table.part()) * (Hashing.hash(values, row) * 2 + 1);
      }
    } while (after != null);
    return sum;
  }
}
