package io.tidemark.query;

import io.tidemark.storage.ShardReader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How a query reaches the shards at its one epoch. Safe from any thread. */
public interface ShardAccess {
  int shardCount();

  /** Returns a reader if this process has a copy that holds the epoch, to be used in place. */
  @Nullable ShardReader local(int shard);

  /**
   * Has some copy of the shard run a request through {@link ShardRequests#read}. Other copies are
   * tried if one fails or is slow, so a request may run more than once. The future completes on any
   * thread, and fails with {@link SqlException}. Cancel it if the answer is no longer needed.
   *
   * @param bulk whether the request scans, so that it must not delay point reads
   */
  CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk);

  /** Makes a point read that many queries are likely to repeat, and may share an answer to it. */
  default CompletableFuture<byte[]> readShared(int shard, byte[] request) {
    return read(shard, request, false);
  }
}
