package io.tidemark.gateway.execution;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.OpenCursor;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** FETCH or MOVE, which takes the next rows of a cursor. */
final class Fetching implements Execution {
  private final OpenCursor cursor;
  private final SessionStatement.Fetch fetch;
  private final long first;
  private long taken;
  private boolean isDone;
  private boolean isSuspended;

  private Fetching(OpenCursor cursor, SessionStatement.Fetch fetch) {
    this.cursor = cursor;
    this.fetch = fetch;
    first = cursor.allot(fetch.count());
  }

  static Execution start(Session session, SessionStatement.Fetch fetch) {
    OpenCursor cursor = session.cursors().get(fetch.cursor());
    return Restriction.over(() -> new Fetching(cursor, fetch), check(session, cursor));
  }

  /** Throws unless the cursor may go on, and returns what its errors may show by now. */
  static @Nullable Restriction check(Session session, OpenCursor cursor) {
    Restriction restriction = Privileges.check(session, cursor.actor(), cursor.plan());
    cursor.requireItsRights(session);
    return restriction;
  }

  /** Runs DECLARE, which is {@code alone} if it is a whole transaction. */
  static Execution declare(Session session, Planning planning, Vector[] parameters, boolean alone) {
    Statement.Declare declare = (Statement.Declare) planning.plan().statement();
    if (alone && !declare.outlastsCommit()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "DECLARE CURSOR can only be used in transaction blocks");
    }
    session.cursors().requireRoomFor(declare.cursor());
    Vector[] values = SessionCalls.withReadings(session, planning, parameters);
    long bytes = Arrays.stream(values).mapToLong(value -> value.variableBytes(0)).sum();
    session
        .cursors()
        .add(
            declare.cursor(),
            new OpenCursor(session, planning, bytes, () -> Reads.open(session, planning, values)));
    return Execution.done("DECLARE CURSOR");
  }

  @Override
  public Step next() {
    Step step =
        taken == fetch.count() ? Step.DONE : cursor.next(first + taken, fetch.count() - taken);
    if (step instanceof Step.Rows(Batch rows)) {
      taken += rows.size();
      return fetch.skips() ? new Step.Wait(ClientFutures.NOW) : step;
    }
    if (step instanceof Step.Done) {
      cursor.rest();
      isDone = true;
    }
    return step;
  }

  @Override
  public void rest() {
    cursor.rest();
  }

  @Override
  public String tag(long rowsSent) {
    return fetch.skips() ? "MOVE " + taken : "FETCH " + rowsSent;
  }

  @Override
  public void suspend() {
    rest();
    isSuspended = true;
  }

  @Override
  public void resume() {
    isSuspended = false;
  }

  /**
   * After an error the client may lack rows that it wanted, so no later FETCH may go on behind
   * them.
   */
  @Override
  public void close() {
    if (!isSuspended && !isDone) {
      cursor.close();
    }
  }
}
