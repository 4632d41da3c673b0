package io.tidemark.gateway.wire;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Session;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Ends the implicit transaction, if the session is in one, at a Sync or a query string's end. */
final class ImplicitCommit implements Task {
  private final Session session;
  private final @Nullable CompletableFuture<?> commit;

  ImplicitCommit(Session session) {
    this.session = session;
    commit = session.inBlock() ? null : session.commit();
  }

  @Override
  public boolean advance() {
    if (commit == null) {
      return true;
    }
    if (!session.waiter().isReady(commit)) {
      return false;
    }
    var _ = ClientFutures.result(commit);
    session.committed();
    session.changes().setCommittedEarly(false);
    return true;
  }
}
