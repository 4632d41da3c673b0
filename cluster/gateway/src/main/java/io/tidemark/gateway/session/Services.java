package io.tidemark.gateway.session;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.subscribe.Subscriptions;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.protocol.Command;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.write.WaitingPins;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What the sessions of one event loop share.
 *
 * @param background for work that may take too long for an event loop
 */
public record Services(
    Cluster cluster,
    QueryBatcher rounds,
    PlanCache plans,
    Capacity capacity,
    QueryMemory queryMemory,
    Subscriptions subscriptions,
    Executor background,
    SourceChecks sourceChecks) {
  /** Pins an epoch, within this user's share of the pins. */
  public CompletableFuture<Void> pin(Snapshot epoch, Principal user) {
    return cluster.pin(
        epoch,
        (int) capacity.shareOf(Command.Pin.MAX_EPOCHS),
        isAdministrator(user) ? null : user.name());
  }

  private boolean isAdministrator(Principal user) {
    return user.isBuiltIn() || user.isAdministratorIn(cluster.newest().catalog().roles());
  }

  /** Tells the shard of users' tables that a pin waits. If this fails, the next call may not. */
  public void holdLargeWritesBack() {
    var _ = cluster.write(WaitingPins.request(), new CompletableFuture<>(), Duration.ZERO);
  }

  /** Returns these as one user's session has them. */
  public Services forUser(Principal user) {
    return new Services(
        cluster,
        rounds,
        plans,
        capacity.forUser(() -> isAdministrator(user)),
        queryMemory,
        subscriptions,
        background,
        sourceChecks);
  }
}
