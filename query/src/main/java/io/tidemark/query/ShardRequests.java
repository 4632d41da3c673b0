package io.tidemark.query;

import io.tidemark.plan.Catalog;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The workers' side of queries and writes. Requests and results are opaque to the cluster. */
public interface ShardRequests {
  /**
   * Runs one bounded step of a query, from any thread.
   *
   * @param shard the one that the request was sent to
   * @param others gives this node's copies of other shards, at the same epoch, if it has them
   * @throws SqlException if the query fails
   */
  byte[] read(byte[] request, ShardReader shard, IntFunction<@Nullable ShardReader> others);

  /**
   * Runs a transaction's writes against the latest state of users' tables, all or nothing.
   *
   * @param changes gets each table's changed rows once the transaction is sure to succeed
   * @throws SqlException if it fails, and then nothing was written
   */
  byte[] write(
      byte[] request,
      Catalog catalog,
      ShardWriter shard,
      WriteAdmission admission,
      BiConsumer<RelationId, Batch> changes);

  /** Runs a write however long it takes. */
  default byte[] write(
      byte[] request, Catalog catalog, ShardWriter shard, BiConsumer<RelationId, Batch> changes) {
    return write(request, catalog, shard, WriteAdmission.UNLIMITED, changes);
  }
}
