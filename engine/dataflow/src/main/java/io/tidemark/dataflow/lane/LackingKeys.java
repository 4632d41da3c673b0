package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Upserts;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Looks in one shard for keys of which an upsert source knows less than an older one of the same
 * log. Once Kafka has removed a key's last record, a new reader finds nothing, or the key's earlier
 * records in other partitions. The new source must have read as far as the old one, or further.
 */
final class LackingKeys {
  /** The search holds up an epoch, so it looks at about this many keys of all shards at most. */
  private static final int MAX_KEYS = 1 << 22;

  /** So many stored bytes count as a further key. */
  private static final int BYTES_PER_KEY = 256;

  private static final int PAGE_KEYS = 1024;

  private final Stored old;
  private final Stored fresh;
  private final boolean sameKeys;
  private final ShardReader state;
  private long keysLeft;

  LackingKeys(Relation.Source old, Relation.Source fresh, ShardReader state, int shardCount) {
    this.old = new Stored(old);
    this.fresh = new Stored(fresh);
    this.state = state;
    sameKeys = keyKinds(old).equals(keyKinds(fresh));
    keysLeft = MAX_KEYS / shardCount;
  }

  /**
   * Returns whether there is such a key, or that cannot be told.
   *
   * @param withRows whether to go through the old source's rows, and not only its deleted keys
   */
  boolean mayExist(boolean withRows) {
    return mayHave(old.node.tombstones(), this::isRevived)
        || (withRows && mayHave(old.node.table(), this::isLost));
  }

  private boolean mayHave(TableId table, BiPredicate<BytesVector, BytesVector> isLacking) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    for (byte[] last = null; keysLeft >= 0; last = keys.bytes(keys.size - 1)) {
      boolean more = state.scanPage(table, KeyRange.ALL, last, PAGE_KEYS, keys, values);
      // One key at a time, since the other source's rows may be far longer.
      for (int i = 0; i < keys.size; i++) {
        if (!sameKeys || isLacking.test(only(keys, i), only(values, i))) {
          return true;
        }
        keysLeft -= 1 + values.lengths[i] / BYTES_PER_KEY;
      }
      if (!more) {
        return false;
      }
    }
    return true;
  }

  /** Beside a row, the table of tombstones holds its doubts. */
  private boolean isRevived(BytesVector key, BytesVector tombstone) {
    BytesVector row = get(fresh.node.table(), key);
    return !row.isNull(0)
        && get(old.node.table(), key).isNull(0)
        && old.claimOf(key, tombstone).winsOver(fresh.claimOf(key, row));
  }

  private boolean isLost(BytesVector key, BytesVector row) {
    BytesVector theirs = get(fresh.node.table(), key);
    boolean hasRow = !theirs.isNull(0);
    BytesVector known = hasRow ? theirs : get(fresh.node.tombstones(), key);
    if (known.isNull(0)) {
      return true;
    }
    Claim before = old.claimOf(key, row);
    Claim after = fresh.claimOf(key, known);
    return before.winsOver(after) || (hasRow && after.flawed && !before.flawed);
  }

  private BytesVector get(TableId table, BytesVector key) {
    BytesVector value = new BytesVector();
    state.get(table, key, value);
    return value;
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

  /**
   * What decides between a key's records in different partitions, and whether values are unknown.
   */
  private record Claim(long timeMillis, long partition, boolean flawed) {
    boolean winsOver(Claim other) {
      return partition != other.partition
          && (timeMillis == other.timeMillis
              ? partition > other.partition
              : timeMillis > other.timeMillis);
    }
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
          ((LongVector) record[width + Upserts.PARTITION]).values[0],
          Flaw.after(stored, 0, format.endOf(0)) != null);
    }
  }
}
