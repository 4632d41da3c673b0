package io.tidemark.gateway.session;

import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.rights.SessionRow;
import io.tidemark.sql.syntax.Secrets;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a session is doing and since when, for operators. It belongs to the session's event loop.
 */
public final class Activity {
  private static final int MAX_QUERY_CHARS = 1024;

  /** PostgreSQL's states of a session. */
  public enum State {
    ACTIVE("active"),
    IDLE("idle"),
    IDLE_IN_TRANSACTION("idle in transaction"),
    IDLE_IN_FAILED_TRANSACTION("idle in transaction (aborted)");

    private final String text;

    State(String text) {
      this.text = text;
    }
  }

  private final long connectedNanos = System.nanoTime();

  /** It is taken once, so that each time shows the same in all reads. */
  private final long offsetMicros =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - connectedNanos / 1000;

  /** One for each of its statements that keeps an epoch readable. */
  private final List<Long> heldEpochs = new ArrayList<>();

  private int pid;
  private String client = "";
  private State state = State.IDLE;
  private String query = "";
  private long transactionNanos;
  private long queryNanos;
  private long changedNanos = connectedNanos;

  public void setClient(String address) {
    client = address;
  }

  /** Returns where the session's client is, with the present time. */
  public Actor.Origin origin() {
    return new Actor.Origin(client, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
  }

  public int pid() {
    return pid;
  }

  public void setPid(int pid) {
    this.pid = pid;
  }

  /** Notes the start of a statement. */
  public void began(String sql) {
    query = sql.length() > MAX_QUERY_CHARS ? sql.substring(0, MAX_QUERY_CHARS) : sql;
    enter(State.ACTIVE);
    queryNanos = System.nanoTime();
  }

  /**
   * Notes a query that ran at some time without the session's knowledge, whose text was not kept.
   */
  public void ranShortQuery(long nanos) {
    if (nanos != 0 && nanos - changedNanos > 0) {
      query = "<a short query>";
      queryNanos = nanos;
      changedNanos = nanos;
    }
  }

  void holds(long epoch) {
    heldEpochs.add(epoch);
  }

  void letsGo(long epoch) {
    heldEpochs.remove(Long.valueOf(epoch));
  }

  public void enter(State next) {
    if (next != state) {
      changedNanos = System.nanoTime();
      transactionNanos = state == State.IDLE ? changedNanos : transactionNanos;
      state = next;
    }
  }

  /** Returns for how long the session has been idle in a transaction, which is 0 if it is not. */
  public long idleInTransactionNanos() {
    return isIdleInTransaction() ? System.nanoTime() - changedNanos : 0;
  }

  public boolean isIdleInTransaction() {
    return state == State.IDLE_IN_TRANSACTION || state == State.IDLE_IN_FAILED_TRANSACTION;
  }

  public SessionRow describe(Session session, InetSocketAddress client) {

    return new SessionRow(
        pid,
        session.user(),
        session.variables().current().get(Setting.APPLICATION_NAME),
        client.getAddress().getHostAddress(),
        client.getPort(),
        offsetMicros + connectedNanos / 1000,
        state == State.IDLE ? null : offsetMicros + transactionNanos / 1000,
        queryNanos == 0 ? null : offsetMicros + queryNanos / 1000,
        offsetMicros + changedNanos / 1000,
        state.text,
        Stream.concat(heldEpochs.stream(), Stream.ofNullable(session.transaction().heldEpoch()))
            .min(Long::compare)
            .orElse(null),
        Secrets.mayBeIn(query) ? "<hidden, since it may hold a secret>" : query);
  }
}
