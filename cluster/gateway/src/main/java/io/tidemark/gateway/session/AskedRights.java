package io.tidemark.gateway.session;

import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/** The rights that the rows of a running query go by, since it has asked for them. */
public record AskedRights(Actor actor, String sessionUser, Catalog answeredBy) {
  /** Returns null unless a query that is about to start asks for rights. */
  public static @Nullable AskedRights of(Session session, Planning planning) {
    return planning.plan().asksForRights() && planning.plan().query() != null
        ? new AskedRights(
            planning.actor(),
            session.variables().current().sessionUser(),
            session.judge(planning.actor()).now())
        : null;
  }

  /** Fails if the query might go on showing rows for a right that has been lost. */
  public void requireStill(Session session) {
    if (session.judge(actor).hasLostSince(answeredBy, sessionUser)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: the cursor asks for its user's rights, and one has been lost since it was opened");
    }
  }
}
