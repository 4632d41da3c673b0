package io.tidemark.router;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as SQL sessions see it. Safe from any thread. Futures complete on any thread, and
 * fail with a {@link SqlException} whose code tells the client what to do.
 */
public interface Cluster {
  /**
   * Returns the newest committed epoch that this gateway has heard of, without waiting. Nothing
   * read from it may reach a client until it is confirmed.
   *
   * @throws SqlException if the gateway has not heard of any
   */
  Snapshot newest();

  /**
   * Calls back with an epoch no older than any that was served, anywhere, before this call. That is
   * usually {@link #newest}, so a read can run meanwhile, and run again if it was not. Concurrent
   * calls share one round trip, and one task on each executor.
   */
  void confirm(Executor executor, Confirmation callback);

  /** Does what {@link #confirm} does, and completes on the executor. */
  default CompletableFuture<Snapshot> confirmed(Executor executor) {
    CompletableFuture<Snapshot> result = new CompletableFuture<>();
    confirm(
        executor,
        new Confirmation() {
          @Override
          public void confirmed(Snapshot snapshot) {
            result.complete(snapshot);
          }

          @Override
          public void failed(SqlException cause) {
            result.completeExceptionally(cause);
          }
        });
    return result;
  }

  /**
   * Runs some work on this thread, and sends the point reads that it starts together at its end.
   */
  default void gatheringReads(Runnable work) {
    work.run();
  }

  /**
   * Completes once a large scan that starts now can run at full speed, so that a statement need not
   * hold an epoch while it waits. It fails with 53000 if that takes long. Cancel it to stop
   * waiting.
   */
  default CompletableFuture<?> scanTurn() {
    return CompletableFuture.completedFuture(true);
  }

  /** Returns why queries wait much longer here than at other gateways, or an empty string. */
  default String slowness() {
    return "";
  }

  /** Returns how much room ingest leaves for queries at present. */
  Pressure pressure();

  /** Returns a pinned epoch. */
  CompletableFuture<Snapshot> pinned(long epoch);

  /**
   * Pins the snapshot's epoch in the commit log for at least ten minutes, unless that would make
   * over so many pinned epochs.
   */
  CompletableFuture<Void> pin(Snapshot snapshot, int mostEpochs, @Nullable String user);

  /** Keeps a pinned epoch readable on this gateway. */
  interface PinClaim extends Snapshot.Hold {
    /** Returns false once it has been closed, or has lapsed. */
    boolean stands();
  }

  /**
   * Keeps an epoch that has just been pinned readable for the ten minutes that were promised, even
   * if somebody else releases the pin.
   */
  PinClaim claim(long epoch);

  /** Gives a pin back, and returns whether there was one. */
  CompletableFuture<Boolean> release(long epoch);

  /**
   * Completes once later queries see the change, which for a view is after it has been built.
   *
   * @param held the session's locks. The change takes effect before their next holder, or never.
   * @param cancel complete it to stop the statement. The result still tells what became of it.
   */
  CompletableFuture<Void> execute(
      Statement.Ddl ddl, List<AdvisoryLock> held, CompletableFuture<?> cancel);

  /** Does the same for a session without locks. */
  default CompletableFuture<Void> execute(Statement.Ddl ddl, CompletableFuture<?> cancel) {
    return execute(ddl, List.of(), cancel);
  }

  /**
   * Commits a transaction's DDL and its writes together, as {@link #execute} and {@link #write} do.
   *
   * @param writes makes their request, given the real id for each provisional one
   */
  CompletableFuture<Void> commit(
      Statement.Steps ddl,
      Function<Map<RelationId, RelationId>, CompletableFuture<byte[]>> writes,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout);

  /**
   * Runs a request through {@code ShardRequests.write} exactly once, and completes with its result
   * once its epoch is committed and later queries see it.
   *
   * @param cancel complete it to withdraw the request. The result still tells what became of it.
   * @param lockTimeout how long it may wait for a locked table, or zero for ever
   */
  CompletableFuture<byte[]> write(
      byte[] request, Permit permit, CompletableFuture<?> cancel, Duration lockTimeout);

  /** Runs a request that needs no rights. */
  default CompletableFuture<byte[]> write(
      byte[] request, CompletableFuture<?> cancel, Duration lockTimeout) {
    return write(request, Permit.LASTING, cancel, lockTimeout);
  }

  /** Runs a request that nobody withdraws. */
  default CompletableFuture<byte[]> write(byte[] request) {
    return write(request, new CompletableFuture<>(), Duration.ZERO);
  }

  /**
   * Changes which nodes the cluster uses, and completes with true once that has been carried out.
   *
   * @param verb the name of a {@link io.tidemark.protocol.NodeVerb}
   */
  CompletableFuture<Boolean> administer(String verb, List<NodeId> nodes);

  /**
   * Completes once later queries see the event. Cancel the future to stop waiting.
   *
   * @param age how long ago the client named it, as when a statement waits for several in turn
   */
  CompletableFuture<Void> waitForOffset(String source, int partition, long offset, Duration age);

  /** Completes once later queries see what a PostgreSQL source has before a position. */
  CompletableFuture<Void> waitForLsn(String source, long lsn);

  /**
   * Completes once none of some views has a status that {@linkplain Snapshot#endsSoon ends soon},
   * for better or worse. Complete it to stop waiting.
   */
  default CompletableFuture<Void> awaitAlignment(List<RelationId> views) {
    return new CompletableFuture<>();
  }

  /** Makes this gateway's sessions known to operators on all gateways. */
  default void serve(Sessions sessions) {}

  /** Adds a refusal to the audit log, without waiting for that. */
  default void audit(AuditEvent refusal) {}

  /** Cancels or terminates sessions on any gateway, and completes with those that exist. */
  default CompletableFuture<Set<Integer>> signal(SessionOrder order) {
    return CompletableFuture.completedFuture(Set.of());
  }

  /**
   * Takes an advisory lock for a session, which is ended if the lock is lost. The result is empty
   * if others have it for longer than {@code patience}, and can be cancelled.
   */
  default CompletableFuture<Optional<AdvisoryLock>> lock(long key, int pid, Duration patience) {
    throw SqlException.unsupported("an advisory lock without coordinators");
  }

  /** Says that all sessions are closed for good, so that no epoch need be kept for them. */
  default void endLease() {}

  /** One gateway's sessions. */
  interface Sessions {
    /** Completes with those that the order names, or for a list with all. */
    CompletableFuture<List<SessionRow>> carryOut(SessionOrder order);
  }

  /** Gets the outcome of {@link #confirm}. */
  interface Confirmation {
    /**
     * Hears that {@link #newest} has all definitions and rights that are confirmed, while a serving
     * node still waits for the rows. One of the other calls follows.
     */
    default void awaitsRows() {}

    void confirmed(Snapshot snapshot);

    void failed(SqlException cause);
  }
}
