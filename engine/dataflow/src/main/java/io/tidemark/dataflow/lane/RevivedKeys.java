package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraphs;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Upserts;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Comparator;
import java.util.List;

/**
 * Looks for keys that one upsert source has deleted and another of the same log still has. Once
 * compaction has removed a delete, a new reader finds only the key's records in other partitions.
 */
final class RevivedKeys {
  /** The search holds up an epoch, so it looks at about this many keys of all shards at most. */
  private static final int MAX_KEYS = 1 << 22;

  private static final int PAGE_KEYS = 1024;

  private RevivedKeys() {}

  /** Returns whether a shard has such a key, or cannot tell. */
  static boolean mayExist(
      Relation.Source old, Relation.Source fresh, ShardReader state, int shardCount) {
    Stored before = new Stored(old);
    Stored after = new Stored(fresh);
    boolean sameKeys = keyKinds(old).equals(keyKinds(fresh));
    BytesVector keys = new BytesVector();
    BytesVector tombstones = new BytesVector();
    byte[] last = null;
    for (int seen = 0; seen <= MAX_KEYS / shardCount; seen += keys.size) {
      boolean more =
          state.scanPage(before.node.tombstones(), KeyRange.ALL, last, PAGE_KEYS, keys, tombstones);
      // One key at a time, since rows may be far longer than their tombstones.
      for (int i = 0; i < keys.size; i++) {
        if (!sameKeys || isRevived(before, after, only(keys, i), only(tombstones, i), state)) {
          return true;
        }
      }
      if (!more) {
        return false;
      }
      last = keys.bytes(keys.size - 1);
    }
    return true;
  }

  /** The new source may be ahead, so a row counts only if the delete would have won over it. */
  private static boolean isRevived(
      Stored before, Stored after, BytesVector key, BytesVector tombstone, ShardReader state) {
    BytesVector rows = new BytesVector();
    state.get(after.node.table(), key, rows);
    if (rows.isNull(0)) {
      return false;
    }
    // Beside a row, the table of tombstones holds its doubts.
    state.get(before.node.table(), key, rows);
    if (!rows.isNull(1)) {
      return false;
    }
    Claim delete = before.claimOf(key, tombstone);
    Claim row = after.claimOf(key, rows);
    return delete.partition != row.partition && Claim.ORDER.compare(delete, row) > 0;
  }

  /** Keys of the same kinds have the same bytes, and so lie in the same shard. */
  private static List<SqlType.Kind> keyKinds(Relation.Source source) {
    return source.primaryKey().stream()
        .map(source.types()::get)
        .map(type ->
            switch (type.kind()) {
              case SMALLINT, INTEGER -> SqlType.Kind.BIGINT;
              case VARCHAR -> SqlType.Kind.TEXT;
              default -> type.kind();
            })
        .toList();
  }

  private static BytesVector only(BytesVector all, int row) {
    BytesVector one = new BytesVector();
    one.addFrom(all, row);
    return one;
  }

  /** What decides between a key's records in different partitions. */
  private record Claim(long timeMillis, long partition) {
    static final Comparator<Claim> ORDER =
        Comparator.comparingLong(Claim::timeMillis).thenComparingLong(Claim::partition);
  }

  /** How one source stores its keys. */
  private static final class Stored {
    final OperatorNode.Upserting node;
    final RowFormat format;
    private final int width;

    Stored(Relation.Source source) {
      node = (OperatorNode.Upserting) ViewGraphs.of(source).nodes().getFirst();
      format = UpsertRunner.formatOf(node, source);
      width = source.columns().size();
    }

    Claim claimOf(BytesVector key, BytesVector stored) {
      Vector[] record = format.decodeToEnds(key, stored, null, 1);
      return new Claim(
          ((LongVector) record[width + Upserts.TIME_MILLIS]).values[0],
          ((LongVector) record[width + Upserts.PARTITION]).values[0]);
    }
  }
}
