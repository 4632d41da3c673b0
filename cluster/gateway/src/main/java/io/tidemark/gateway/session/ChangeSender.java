package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.write.Transaction;
import io.tidemark.router.Permit;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a session's writes and DDL to the cluster, and knows whether one is on its way. */
public final class ChangeSender {
  private final Services services;
  private final Variables variables;
  private final Supplier<Actor> actor;
  private final OwnLocks locks;
  private @Nullable CompletableFuture<?> latest;
  private @Nullable CompletableFuture<Boolean> cancel;
  private boolean hasWrites;
  private boolean committedEarly;

  ChangeSender(Services services, Supplier<Actor> actor, Variables variables, OwnLocks locks) {
    this.locks = locks;
    this.variables = variables;
    this.actor = actor;
    this.services = services;
  }

  /** Returns whether a change has been sent whose outcome the client has not been told. */
  public boolean isInDoubt() {
    return latest != null;
  }

  /** Notes that the client gets the latest change's outcome, or an error in its place. */
  public void settle() {
    withdrawWrites();
    latest = null;
    cancel = null;
  }

  /**
   * Notes that the latest change had no effect. Throws if the client has cancelled it meanwhile.
   */
  public void settleWithoutEffect() {
    boolean cancelled = cancel != null && cancel.isDone();
    settle();
    if (cancelled) {
      throw new SqlException(
          SqlState.QUERY_CANCELED, "the statement was cancelled and had no effect");
    }
  }

  /**
   * Asks the cluster to stop the change that is on its way, whose outcome then tells whether it
   * did. Returns false if there is none, or if that was asked before.
   */
  public boolean askToCancel() {
    return cancel != null && cancel.complete(true);
  }

  /** Stops the writes that are on their way, since no client will learn what becomes of them. */
  public void withdrawWrites() {
    if (hasWrites && latest != null && !latest.isDone()) {
      var _ = askToCancel();
    }
  }

  /** Notes whether the transaction's changes have committed although it has queries left to run. */
  public void setCommittedEarly(boolean committed) {
    committedEarly = committed;
  }

  public CompletableFuture<byte[]> write(byte[] request) {
    return track(services.cluster().write(request, start(true), lockTimeout()));
  }

  /** Sends a write that is a transaction of its own, and was allowed by some catalog. */
  public CompletableFuture<byte[]> write(
      byte[] request, Actor writer, Plan plan, long catalogVersion) {
    if (writer.isBuiltIn()) {
      return write(request);
    }
    CompletableFuture<?> stop = start(true);
    Duration lockTimeout = lockTimeout();
    Permit permit =
        () -> {
          Claims claims = new Claims();
          claims.add(writer, plan, 0);
          return claims.permit(services).renew();
        };
    boolean isAllowed = services.cluster().newest().catalog().version() == catalogVersion;
    return track(
        (isAllowed ? Permit.LASTING : permit)
            .renew()
            .thenCompose(_ -> services.cluster().write(request, permit, stop, lockTimeout)));
  }

  CompletableFuture<?> commit(Transaction writes, Claims claims) {
    CompletableFuture<?> stop = start(true);
    Duration lockTimeout = lockTimeout();
    Permit permit = claims.permit(services);
    Function<byte[], CompletableFuture<byte[]>> send =
        request -> services.cluster().write(request, permit, stop, lockTimeout);
    return track(
        CompletableFuture.completedFuture(writes)
            .thenComposeAsync(Transaction::prepare, services.background())
            .thenCompose(_ -> permit.renew())
            .thenApplyAsync(_ -> writes.request(), services.background())
            .thenCompose(send)
            .exceptionallyComposeAsync(
                failure -> byKeysInstead(writes, failure, send), services.background()));
  }

  /** A disk that has no room for a transaction's deleted rows may have room for their keys. */
  private static CompletableFuture<byte[]> byKeysInstead(
      Transaction writes, Throwable failure, Function<byte[], CompletableFuture<byte[]>> send) {
    byte[] request =
        failure.getCause() instanceof SqlException error
                && error.state() == SqlState.INSUFFICIENT_RESOURCES
            ? writes.requestByKeys()
            : null;
    if (request == null) {
      return CompletableFuture.failedFuture(failure);
    }
    writes.close();
    return send.apply(request);
  }

  /** Applies DDL that is a transaction of its own. */
  public CompletableFuture<?> apply(Statement.Ddl ddl) {
    locks.requireAll();
    return track(new DdlCommit(services, actor.get(), locks.held(), start(false)).apply(ddl));
  }

  CompletableFuture<?> commit(PendingDdl ddl, @Nullable Transaction writes, Claims claims) {
    return track(
        new DdlCommit(
                services,
                Actor.of(actor.get().user()),
                locks.held(),
                start(writes != null && !writes.isEmpty()))
            .commit(ddl, writes, claims, lockTimeout()));
  }

  /** Returns what the client must be told of an error, given what may have taken effect. */
  public SqlException asReported(SqlException error) {
    if (committedEarly) {
      return new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "%s (%s); all of the transaction's changes had been committed before this error"
              .formatted(error.getMessage(), error.state().code()));
    }
    return isInDoubt() && error.state() == SqlState.INTERNAL_ERROR
        ? withUnknownOutcome(error)
        : error;
  }

  /** Returns an error as 40003, the only code that does not promise that nothing has changed. */
  public static SqlException withUnknownOutcome(SqlException error) {
    return error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
        ? error
        : new SqlException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "%s (%s); changes that came before this error may have taken effect"
                .formatted(error.getMessage(), error.state().code()));
  }

  private Duration lockTimeout() {
    return variables.current().lockTimeout();
  }

  /** Returns what cancels a new change. */
  private CompletableFuture<?> start(boolean withWrites) {
    hasWrites = withWrites;
    CompletableFuture<Boolean> stop = locks.newCancel();
    cancel = stop;
    return stop;
  }

  /** Notes any change that goes on even if its client gives up. */
  public <T extends @Nullable Object> CompletableFuture<T> track(CompletableFuture<T> change) {
    latest = change;
    locks.keepThrough(change);
    return change;
  }
}
