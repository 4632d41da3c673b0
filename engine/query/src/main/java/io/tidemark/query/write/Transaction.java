package io.tidemark.query.write;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.WriteResult;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers writes at a gateway into one request for {@link ShardRequests#write}, and an {@link
 * Upload} if they are many. Until that request is sent they have no effect, so to roll back is to
 * close this object. One statement runs at a time, and after a failure the transaction must be
 * dropped.
 *
 * <p>Statements may read shards. Hold their epoch until their future completes, or cancel the
 * future to stop them. They run in the calling thread and go on in {@code executor}.
 */
public interface Transaction {
  /**
   * The most that one transaction may keep in memory: the old and new rows, encoded, and 16 bytes
   * for each. A node whose heap is less than eight times this allows less. More fails with 54000.
   */
  int MAX_REQUEST_BYTES = 64 << 20;

  /**
   * Starts a transaction.
   *
   * @param memory is told, on any thread, how many bytes the writes take, and may throw to refuse
   *     them
   * @param reads what its queries read, which its own statements add to
   */
  static Transaction begin(LongConsumer memory, Upload upload, TablesRead reads) {
    return new PendingWrites(memory, upload, reads);
  }

  /**
   * Builds the request for a statement that is a transaction of its own. An UPDATE or DELETE will
   * run on the latest state, unless it {@link #needsScan}. {@link #rowCount} gives the statement's
   * count. After 40001 the statement can be bound and run again.
   */
  static CompletableFuture<byte[]> autocommit(
      Statement.Write write,
      Catalog catalog,
      QueryContext context,
      Executor executor,
      LongConsumer memory,
      Upload upload) {
    return PendingWrites.requestFor(write, catalog, context, executor, memory, upload);
  }

  /** Returns whether {@link #autocommit} runs an upsert at its epoch, since its clause is long. */
  static boolean mergesAtGateway(Statement.Write write) {
    return write instanceof Statement.Insert insert
        && insert.onConflict() != null
        && EpochWork.isTooLong(insert.onConflict());
  }

  /**
   * Returns whether a result says that an UPDATE or DELETE was too long for an epoch, and has not
   * run.
   */
  static boolean needsScan(byte[] result) {
    return WriteResult.of(result).equals(WriteResult.NEEDS_SCAN);
  }

  /**
   * Finds the rows of such a statement as a query would, and builds a request with only those. That
   * fails with 40001 if one of them has been written by the time it runs.
   */
  static CompletableFuture<byte[]> scan(
      Statement.Write write,
      Catalog catalog,
      QueryContext context,
      Executor executor,
      LongConsumer memory,
      Upload upload) {
    return EditRequests.scanned(write, catalog, context, executor, memory, upload);
  }

  /**
   * Does the same for a DELETE from a table with a key, but with only the rows' keys, for which
   * even a full disk has room. It fails with 53000 if they are too many, or if indexes or views
   * would get many bytes of rows.
   */
  static CompletableFuture<byte[]> deleteByKeys(
      Statement.Delete delete, Catalog catalog, QueryContext context, Executor executor) {
    return DeletedKeys.find(delete, catalog, context, executor);
  }

  /** Returns a request that changes nothing, and that neither a lock nor a full disk holds up. */
  static byte[] nothing() {
    return WritePreconditions.NONE.begin(RequestKind.RESERVE).toBytes();
  }

  /** Returns whether a request has all its rows in it, and so can be sent again after it failed. */
  static boolean carriesItsRows(byte[] request) {
    return ShardWrites.mayStoreRows(new WireReader(request));
  }

  /** Returns how many rows a request changed, given its result. */
  static long rowCount(byte[] result) {
    return WriteResult.of(result).number();
  }

  /**
   * Runs a statement at the context's epoch, which is the same for the whole transaction, over the
   * transaction's earlier writes. Completes with its row count.
   */
  CompletableFuture<Long> execute(
      Statement.Write write, Catalog catalog, QueryContext context, Executor executor);

  /** Does the same for a statement with RETURNING. None of it is left for the commit to run. */
  CompletableFuture<ReturnedRows> execute(
      Statement.Write write,
      Returning returning,
      Catalog catalog,
      QueryContext context,
      Executor executor);

  /** Inserts rows that have all of the table's columns, as COPY does. */
  void insert(Relation.Table table, Batch rows);

  /**
   * Takes the catalog of its epoch, and what its DDL makes of that. It forgets the changes of
   * tables that are dropped. No statement may follow.
   */
  void follow(Catalog committed, Catalog defined);

  /**
   * Moves the changes of its own tables from their provisional ids to those of this try to commit.
   */
  void retarget(Map<RelationId, RelationId> ids);

  /** Returns whether there is nothing to commit. */
  boolean isEmpty();

  /** Completes once it is time to {@link #insert} more. */
  CompletableFuture<?> room();

  /** Sends ahead what does not fit one request. No statement may follow. */
  CompletableFuture<?> prepare();

  /** Returns the request that commits all writes, once {@link #prepare} has completed. */
  byte[] request();

  /**
   * Returns a request that commits the same as {@link #deleteByKeys} does, if the transaction has
   * only deleted so few rows, and otherwise null. It needs nothing to be sent ahead.
   */
  byte @Nullable [] requestByKeys();

  /** Frees what was sent ahead, unless its commit has begun. */
  void close();
}
