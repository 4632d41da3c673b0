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

/** FETCH or MOVE, which takes the next rows of a cursor. */
final class Fetching implements Execution {
  private final OpenCursor cursor;
  private final SessionStatement.Fetch fetch;
  private long taken;
  private boolean isDone;
  private boolean isSuspended;

  Fetching(Session session, SessionStatement.Fetch fetch) {
    this.fetch = fetch;
    cursor = session.cursors().get(fetch.cursor());
    var _ = Privileges.check(session, cursor.actor(), cursor.plan());
    cursor.requireItsRights(session);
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
    isSuspended = false;
    Step step = taken == fetch.count() ? Step.DONE : cursor.next(fetch.count() - taken);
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

  /**
   * A client that gives a FETCH up goes on behind its rows, as in PostgreSQL. After an error it may
   * lack rows that it wanted, so no later FETCH may go on behind them.
   */
  @Override
  public void close() {
    if (isSuspended) {
      cursor.skip(fetch.count() - taken);
      taken = fetch.count();
    } else if (!isDone) {
      cursor.close();
    }
  }
}
