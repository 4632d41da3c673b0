package io.tidemark.query.write;

import io.tidemark.query.WriteAdmission;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/** Stops a statement that reads more rows than its epoch has time for. */
record MeteredReader(ShardReader shard, WriteAdmission admission) implements ShardReader {
  /** Ends the statement, which has changed nothing so far. */
  static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLong() {
      super(null, null, false, false);
    }
  }

  @Override
  public void get(TableId table, BytesVector keys, BytesVector values) {
    int before = values.used;
    shard.get(table, keys, values);
    pay(keys.size, values.used - before);
  }

  @Override
  public int scan(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    int before = keys.used + values.used;
    int rows = shard.scan(table, range, after, limit, keys, values);
    pay(rows, keys.used + values.used - before);
    return rows;
  }

  private void pay(int rows, int bytes) {
    if (!admission.mayScan(rows, bytes)) {
      throw new TooLong();
    }
  }
}
