package io.tidemark.gateway.execution;

import io.tidemark.gateway.session.AskedRights;
import io.tidemark.gateway.session.OpenCursor;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.plan.catalog.SessionStatement;
import org.jspecify.annotations.Nullable;

/** Judges a portal that was suspended at a row limit again, whenever its client asks for more. */
public final class Resumption {
  private final Session session;
  private final Planning planning;
  private final @Nullable AskedRights asked;
  private final @Nullable OpenCursor fetched;

  /** Takes a statement that is about to start. */
  public Resumption(Session session, Planning planning) {
    this.session = session;
    this.planning = planning;
    asked = planning.askedRights();
    fetched =
        planning.plan().statement() instanceof SessionStatement.Fetch fetch
            ? session.cursors().get(fetch.cursor())
            : null;
  }

  /** Returns the statement as its user may see it by now, or throws if it may not go on. */
  public Execution judged(Execution suspended) {
    return Restriction.over(() -> suspended, check());
  }

  private @Nullable Restriction check() {
    if (fetched != null) {
      return Fetching.check(session, fetched);
    }
    if (asked != null) {
      asked.requireStill(session.judge(planning.actor()));
    }
    return planning.plan().query() == null
        ? null
        : Privileges.checkAgain(session, planning.actor(), planning.plan());
  }
}
