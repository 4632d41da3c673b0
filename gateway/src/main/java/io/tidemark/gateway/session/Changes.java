package io.tidemark.gateway.session;

import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.Transaction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a session's writes and DDL to the cluster, and knows whether one is on its way. */
public final class Changes {
  private final Services services;
  private @Nullable CompletableFuture<?> latest;
  private @Nullable CompletableFuture<Boolean> cancel;
  private boolean partlyCommitted;

  Changes(Services services) {
    this.services = services;
  }

  /** Returns whether a change has been sent whose outcome the client has not been told. */
  public boolean isInDoubt() {
    return latest != null;
  }

  /** Notes that the client gets the latest change's outcome. */
  public void settle() {
    latest = null;
    cancel = null;
  }

  /**
   * Asks the cluster to stop the DDL that is on its way, whose outcome then tells whether it did.
   * Returns false if there is none, or if that was asked before.
   */
  public boolean askToCancel() {
    return cancel != null && cancel.complete(true);
  }

  /** Returns whether DDL has made part of the implicit transaction take effect. */
  public boolean isPartlyCommitted() {
    return partlyCommitted;
  }

  public void setPartlyCommitted(boolean partly) {
    partlyCommitted = partly;
  }

  public CompletableFuture<byte[]> write(byte[] request) {
    return track(services.cluster().write(request));
  }

  public CompletableFuture<?> commit(Transaction writes) {
    return track(
        CompletableFuture.supplyAsync(writes::request, services.background())
            .thenCompose(services.cluster()::write));
  }

  public CompletableFuture<?> apply(Statement.Ddl ddl) {
    CompletableFuture<Boolean> stop = new CompletableFuture<>();
    cancel = stop;
    Relation defined =
        switch (ddl) {
          case Statement.Create create -> create.relation();
          case Statement.ReconnectSource change -> change.source();
          default -> null;
        };
    if (defined instanceof Relation.Source source) {
      return track(
          services
              .validateSource()
              .apply(source)
              .thenCompose(_ -> services.cluster().execute(ddl, stop)));
    }
    return track(services.cluster().execute(ddl, stop));
  }

  private <T extends @Nullable Object> CompletableFuture<T> track(CompletableFuture<T> change) {
    latest = change;
    return change;
  }
}
