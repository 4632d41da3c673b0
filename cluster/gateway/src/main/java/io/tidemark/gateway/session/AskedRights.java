package io.tidemark.gateway.session;

import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** The rights that the rows of a running query go by, since it has asked for them. */
public record AskedRights(String sessionUser, Catalog answeredBy) {
  /** Fails if the query might go on showing rows for a right that has been lost. */
  public void requireStill(Authorizer judge) {
    if (judge.hasLostSince(answeredBy, sessionUser)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: the cursor asks for its user's rights, and one has been lost since it was opened");
    }
  }
}
