package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Freeing;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;

/**
 * Looks for the long groups beside which release 0.3.0 spoiled sums. That took 8 MiB for one shard
 * in one epoch, in records of over 256 bytes on average, and a group comes once from each lane.
 */
final class LongGroups {
  private static final int LONG_BYTES = 200;
  private static final int TELLING_BYTES = 1 << 20;
  private static final int PAGE_ROWS = 4096;

  private LongGroups() {}

  static boolean areIn(OperatorNode.Grouping groups, ShardReader state) {
    return Freeing.allTablesOf(groups).mapToLong(table -> longBytesIn(table, state)).sum()
        >= TELLING_BYTES;
  }

  private static long longBytesIn(TableId table, ShardReader state) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    long found = 0;
    byte[] after = null;
    do {
      after = state.stride(table, KeyRange.ALL, after, PAGE_ROWS, keys, values).lastKey();
      for (int row = 0; row < keys.size; row++) {
        int bytes = keys.lengths[row] + values.lengths[row];
        found += bytes > LONG_BYTES ? bytes : 0;
      }
    } while (after != null && found < TELLING_BYTES);
    return found;
  }
}
