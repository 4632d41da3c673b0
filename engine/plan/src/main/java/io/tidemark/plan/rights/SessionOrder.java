package io.tidemark.plan.rights;

import java.util.List;

/**
 * What an operator or a stopping gateway asks of the sessions of all gateways.
 *
 * @param pids the sessions to cancel or terminate
 */
public record SessionOrder(Verb verb, List<Integer> pids) {
  public static final SessionOrder LIST = new SessionOrder(Verb.LIST, List.of());

  /** What to do with the sessions, besides describing them. */
  public enum Verb {
    LIST,
    CANCEL,
    TERMINATE,
    /** Names no session. The asker is stopping, so its clients are about to come to the others. */
    EXPECT_MORE
  }
}
