package io.tidemark.query;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.RelationId;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The workers' side of queries and writes. Requests and results are opaque to the cluster. */
public interface ShardRequests {
  /**
   * Runs one bounded step of a query, from any thread.
   *
   * @param shard the one that the request was sent to
   * @param others gives this node's copies of other shards, at the same epoch, if it has them
   * @param timer gives a limit that is reached after so much work
   * @throws SqlException if the query fails
   */
  byte[] read(
      byte[] request,
      ShardReader shard,
      IntFunction<@Nullable ShardReader> others,
      Function<Duration, WorkLimit> timer);

  /** Runs such a step, however long it takes. */
  default byte[] read(
      byte[] request, ShardReader shard, IntFunction<@Nullable ShardReader> others) {
    return read(request, shard, others, _ -> WorkLimit.NONE);
  }

  /**
   * Runs a transaction's writes against the latest state of users' tables, all or nothing.
   *
   * @param build has the transaction's DDL, if there is any
   * @return a {@link WriteResult}
   * @throws SqlException if it fails, and then it has no effect
   */
  byte[] write(
      byte[] request, @Nullable RelationId build, WriteTarget target, WriteAdmission admission);

  /** Tells whether a write may store rows, and not only remove some or ask about another write. */
  boolean mayStoreRows(byte[] request);

  /** Does an epoch's part of the writes that are too large for one. Every epoch must call it. */
  void resumeWrites(WriteTarget target, WriteAdmission admission);

  /** Runs a write in an epoch, however long it takes. */
  default byte[] write(
      byte[] request,
      Catalog catalog,
      ShardWriter shard,
      long epoch,
      WriteTarget.Listener changes) {
    return write(
        request,
        null,
        new WriteTarget(catalog, shard, epoch, epoch - 1, 0, changes),
        WriteAdmission.UNLIMITED);
  }
}
