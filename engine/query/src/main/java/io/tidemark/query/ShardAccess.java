package io.tidemark.query;

import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.SqlException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How a query reaches the shards at its one epoch. Safe from any thread. */
public interface ShardAccess {
  int shardCount();

  /** Fails if nothing may go by the epoch's time. */
  default void checkTime() {}

  /** Returns the memory of the node on which the query runs. */
  default QueryMemory memory() {
    return QueryMemory.DETACHED;
  }

  /** Returns a reader if this process has a replica that holds the epoch, to be used in place. */
  @Nullable ShardReader local(int shard);

  /**
   * Has some replica of the shard run a request through {@link ShardRequests#read}. Other replicas
   * are tried if one fails or is slow, so a request may run more than once. The future completes on
   * any thread, and fails with {@link SqlException}. Cancel it if the answer is no longer needed.
   *
   * @param bulk whether the request scans, so that it must not delay point reads
   */
  CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk);

  /** Returns something that is equal for the shards that one request can go through. */
  default Object workerOf(int shard) {
    return shard;
  }

  /** Makes a point read, and tries the {@linkplain #workerOf shard's worker} first. */
  default CompletableFuture<byte[]> readAtWorker(int shard, byte[] request) {
    return read(shard, request, false);
  }

  /** Starts the bulk reads of one statement, which go to the shards' workers first. */
  default Scan startScan() {
    return (shard, request) -> read(shard, request, true);
  }

  /** Returns, as a new set, all shards but some that are known to have no row of the table. */
  default BitSet shardsWith(TableId table) {
    BitSet all = new BitSet();
    all.set(0, shardCount());
    return all;
  }

  /** Returns where queries share what they have read, or null if they must not. */
  default @Nullable ReadCache cache() {
    return null;
  }

  /**
   * Returns an epoch since which a table's rows have been as they are at this one.
   *
   * @param singleton whether they are all in the singleton shard
   * @param epoch this one's number, which is the answer if nothing more is known
   */
  default long unchangedSince(TableId table, boolean singleton, long epoch) {
    return epoch;
  }

  /** One statement's bulk reads. Its epoch stays readable until it is closed. */
  interface Scan extends AutoCloseable {
    /** Works as {@link ShardAccess#read} does, and fails if the scan gets no turn in time. */
    CompletableFuture<byte[]> read(int shard, byte[] request);

    /** Returns whether it has read so much that it needed a turn among the large scans. */
    default boolean isLarge() {
      return false;
    }

    @Override
    default void close() {}
  }
}
