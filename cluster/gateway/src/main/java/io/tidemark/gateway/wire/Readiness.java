package io.tidemark.gateway.wire;

import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import org.jspecify.annotations.Nullable;

/** Gets a statement ready to run: planned, and after an {@link EarlyCommit} if it needs one. */
final class Readiness implements AutoCloseable {
  private final Session session;
  private final EarlyCommit.Lookahead lookahead;
  private @Nullable EarlyCommit early;

  Readiness(Session session, EarlyCommit.Lookahead lookahead) {
    this.session = session;
    this.lookahead = lookahead;
  }

  /** Returns true once the statement can run. */
  boolean advance(Planning planning) {
    while (early == null || early.advance()) {
      early = null;
      if (!planning.advance()) {
        return false;
      }
      String reason = planning.whyCommitMustPrecede();
      if (reason == null) {
        return true;
      }
      early = new EarlyCommit(session, planning, reason, lookahead);
    }
    return false;
  }

  @Override
  public void close() {
    if (early != null) {
      early.close();
    }
  }
}
