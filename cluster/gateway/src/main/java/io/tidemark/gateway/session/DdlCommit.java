package io.tidemark.gateway.session;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.write.Transaction;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Checks a transaction's DDL, and has the cluster commit it together with the writes. */
record DdlCommit(Services services, Principal author, CompletableFuture<?> cancel) {
  /** Applies a statement that is a transaction of its own. */
  CompletableFuture<?> apply(Statement.Ddl ddl) {
    return services
        .sourceChecks()
        .apply(ddl)
        .thenCompose(checked -> services.cluster().execute(signed(checked), cancel));
  }

  CompletableFuture<?> commit(
      PendingDdl pending, @Nullable Transaction writes, Duration lockTimeout) {
    long token = ThreadLocalRandom.current().nextLong();
    if (writes == null || writes.isEmpty()) {
      Statement.Ddl ddl = pending.withoutWrites(token);
      return mayCommit(services, author, ddl.parts(), false).thenCompose(_ -> apply(ddl));
    }
    Statement.Steps steps = signed(pending.asTransaction(token, true));
    return services
        .sourceChecks()
        .apply(steps)
        .thenComposeAsync(
            checked -> writes.prepare().thenApply(_ -> (Statement.Steps) checked),
            services.background())
        .thenCompose(checked ->
            services.cluster().commit(checked, ids -> request(writes, ids), cancel, lockTimeout));
  }

  /** Fails unless a user still has the rights that a transaction's statements were checked for. */
  static CompletableFuture<?> mayCommit(
      Services services, Principal user, List<Statement.Ddl> statements, boolean writes) {
    return user.isBuiltIn()
        ? ClientFutures.NOW
        : services
            .cluster()
            .confirmed(services.background())
            .thenAccept(epoch -> user.requireMayCommit(epoch.catalog(), statements, writes));
  }

  /** Nobody can take the built-in user's rights, but a new user needs its id. */
  private Statement.Ddl signed(Statement.Ddl ddl) {
    if (ddl instanceof Statement.Steps steps) {
      return signed(steps);
    }
    return (author.isBuiltIn() && !(ddl instanceof Statement.ChangeUser))
        ? ddl
        : signed(Statement.Steps.around(ddl));
  }

  /** Names the author for the coordinators to check, and gives each new user an id. */
  private Statement.Steps signed(Statement.Steps transaction) {
    List<Statement.Step> steps =
        transaction.steps().stream()
            .map(step ->
                step.ddl() instanceof Statement.ChangeUser change
                    ? step.with(change.withId(ThreadLocalRandom.current().nextLong()))
                    : step)
            .toList();
    return transaction.with(steps).by(author);
  }

  private CompletableFuture<byte[]> request(Transaction writes, Map<RelationId, RelationId> ids) {
    return CompletableFuture.supplyAsync(
        () -> {
          writes.retarget(ids);
          return writes.request();
        },
        services.background());
  }
}
