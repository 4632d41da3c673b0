package io.tidemark.gateway.session;

import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.write.Transaction;
import io.tidemark.router.AdvisoryLock;
import io.tidemark.router.Permit;
import io.tidemark.router.Snapshot;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Checks a transaction's DDL, and has the cluster commit it together with the writes. */
record DdlCommit(
    Services services, Actor author, List<AdvisoryLock> locks, CompletableFuture<?> cancel) {
  /** Applies a statement that is a transaction of its own. */
  CompletableFuture<?> apply(Statement.Ddl ddl) {
    Catalog catalog = services.cluster().newest().catalog();
    return apply(ddl, catalog, catalog);
  }

  private CompletableFuture<?> apply(Statement.Ddl ddl, Catalog before, Catalog after) {
    Snapshot start = services.cluster().newest();
    return services
        .sourceChecks()
        .apply(ddl, before, after)
        .thenCompose(checked -> services.cluster().execute(signed(checked), locks, cancel))
        .thenCompose(_ -> releaseSlots(before, start));
  }

  private CompletableFuture<?> releaseSlots(Catalog before, Snapshot start) {
    return services
        .sourceChecks()
        .release(before, services.cluster().newest().catalog(), start::serverOf);
  }

  CompletableFuture<?> commit(
      PendingDdl pending, @Nullable Transaction writes, Claims claims, Duration lockTimeout) {
    long token = ThreadLocalRandom.current().nextLong();
    if (writes == null || writes.isEmpty()) {
      return apply(pending.withoutWrites(token), pending.start(), pending.catalog());
    }
    Snapshot start = services.cluster().newest();
    Statement.Steps steps = pending.asTransaction(token, true).by(author);
    Permit permit = claims.permit(services, steps);
    return permit
        .renew()
        .thenCompose(_ -> services.sourceChecks().apply(steps, pending.start(), pending.catalog()))
        .thenComposeAsync(
            checked -> writes.prepare().thenApply(_ -> (Statement.Steps) checked),
            services.background())
        .thenCompose(checked ->
            services
                .cluster()
                .commit(checked, ids -> request(writes, ids, permit), permit, cancel, lockTimeout))
        .thenCompose(_ -> releaseSlots(pending.start(), start));
  }

  /** Names the author for the coordinators to check. */
  private Statement.Ddl signed(Statement.Ddl ddl) {
    Statement.Steps steps =
        ddl instanceof Statement.Steps several ? several : Statement.Steps.around(ddl);
    return steps.author() == null ? steps.by(author) : steps;
  }

  /** The backfills before it may have taken hours. */
  private CompletableFuture<byte[]> request(
      Transaction writes, Map<RelationId, RelationId> ids, Permit permit) {
    return permit
        .renew()
        .thenApplyAsync(
            _ -> {
              writes.retarget(ids);
              return writes.request();
            },
            services.background());
  }
}
