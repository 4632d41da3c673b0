package io.tidemark.gateway.session;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.write.Transaction;
import io.tidemark.types.RelationId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Checks a transaction's DDL, and has the cluster commit it together with the writes. */
record DdlCommit(Services services, CompletableFuture<?> cancel) {
  /** Applies a statement that is a transaction of its own. */
  CompletableFuture<?> apply(Statement.Ddl ddl) {
    return validate(ddl).thenCompose(_ -> services.cluster().execute(ddl, cancel));
  }

  CompletableFuture<?> commit(PendingDdl pending, @Nullable Transaction writes) {
    long token = ThreadLocalRandom.current().nextLong();
    if (writes == null || writes.isEmpty()) {
      return apply(pending.withoutWrites(token));
    }
    Statement.Steps steps = new Statement.Steps(token, pending.steps(), true);
    return validate(steps)
        .thenComposeAsync(_ -> writes.prepare(), services.background())
        .thenCompose(_ -> services.cluster().commit(steps, ids -> request(writes, ids), cancel));
  }

  private CompletableFuture<byte[]> request(Transaction writes, Map<RelationId, RelationId> ids) {
    return CompletableFuture.supplyAsync(
        () -> {
          writes.retarget(ids);
          return writes.request();
        },
        services.background());
  }

  private CompletableFuture<?> validate(Statement.Ddl ddl) {
    CompletableFuture<?> checks = ClientFutures.NOW;
    for (Statement.Ddl part : ddl.parts()) {
      Relation defined =
          switch (part) {
            case Statement.Create create -> create.relation();
            case Statement.AddColumns change -> change.widened();
            case Statement.ReconnectSource change -> change.source();
            default -> null;
          };
      if (defined instanceof Relation.Source source) {
        checks = checks.thenCompose(_ -> services.validateSource().apply(source));
      }
    }
    return checks;
  }
}
