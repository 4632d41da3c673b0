package io.tidemark.query;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.storage.ShardReader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shows a query only the stored rows that differ between an epoch and an earlier one. If it only
 * filters and projects one relation, its result grows by what it gives for the later rows, and
 * shrinks by what it gives for the earlier.
 *
 * @param before whether the rows are shown as the earlier epoch has them
 */
public record ChangedRows(ShardAccess later, long earlierEpoch, boolean before)
    implements ShardAccess {
  @Override
  public QueryMemory memory() {
    return later.memory();
  }

  @Override
  public int shardCount() {
    return later.shardCount();
  }

  @Override
  public @Nullable ShardReader local(int shard) {
    return null;
  }

  @Override
  public Object workerOf(int shard) {
    return later.workerOf(shard);
  }

  /** Any such read may have to compare all of a shard's rows. */
  @Override
  public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
    return later.read(
        shard,
        RequestKind.READ_CHANGED
            .begin()
            .writeLong(earlierEpoch)
            .writeBoolean(before)
            .writeBytes(request)
            .toBytes(),
        true);
  }
}
