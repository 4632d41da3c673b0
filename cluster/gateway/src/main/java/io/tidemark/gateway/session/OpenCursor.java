package io.tidemark.gateway.session;

import com.google.common.math.LongMath;
import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.TextMemory;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.Cursor;
import io.tidemark.query.Step;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query that runs only as far as its rows are fetched. Until the last one it keeps its epoch, its
 * memory and any place for a scan, also beyond its transaction.
 */
public final class OpenCursor implements AutoCloseable {
  /** What its own objects take. */
  private static final long OWN_BYTES = 1024;

  private final Statement.Declare statement;
  private final Plan plan;
  private final Actor actor;
  private final Capacity.Account memory;

  private @Nullable AskedRights asked;

  /** Each frees something that the query has taken. */
  private final Deque<Runnable> releases = new ArrayDeque<>();

  private @Nullable Cursor rows;
  private @Nullable Batch batch;
  private int row;

  /** How many rows it has given or passed over. */
  private long position;

  /** Where the rows of the latest FETCH end. */
  private long allotted;

  private boolean isClosed;
  private boolean isCommitted;

  /** Starts the query of a planned DECLARE, whose parameters take some bytes. */
  public OpenCursor(Session session, Planning planning, long bytes, Supplier<Cursor> query) {
    plan = planning.plan();
    statement = (Statement.Declare) plan.statement();
    actor = planning.actor();
    asked = planning.askedRights();
    Capacity capacity = session.services().capacity();
    memory = capacity.newAccount();
    Snapshot snapshot = planning.snapshot();
    long epoch = snapshot.epoch();
    try {
      memory.set(OWN_BYTES + bytes + plan.bytes() + TextMemory.of(planning.text().sql()));
      capacity.enterEpoch(epoch);
      releases.push(() -> capacity.leaveEpoch(epoch));
      releases.push(snapshot.hold()::close);
      Cursor opened = query.get();
      releases.push(planning.handOverScan());
      releases.push(opened::close);
      rows = opened;
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  public Plan plan() {
    return plan;
  }

  /** Returns who has declared it, and must keep the right to its rows. */
  public Actor actor() {
    return actor;
  }

  /** Fails if it might go on showing rows for a right that has been lost. */
  public void requireItsRights(Session session) {
    if (asked != null) {
      asked.requireStill(session.judge(actor));
    }
  }

  List<Column> columns() {
    return statement.query().columns();
  }

  boolean outlastsCommit() {
    return statement.outlastsCommit();
  }

  boolean holdsEpoch() {
    return rows != null;
  }

  boolean isCommitted() {
    return isCommitted;
  }

  void commit() {
    isCommitted = true;
  }

  /**
   * Sets rows aside for a FETCH, and returns the position of the first. The next one starts behind
   * them however many the client takes, as in PostgreSQL.
   */
  public long allot(long rowCount) {
    long first = allotted;
    allotted = LongMath.saturatedAdd(first, rowCount);
    return first;
  }

  /**
   * Works as {@link Cursor#next} does, but gives a copy of at most so many rows from a position.
   */
  public Step next(long from, long most) {
    if (from < position) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a later FETCH has moved cursor \"%s\" past the rest of this one's rows"
              .formatted(statement.cursor()));
    }
    if (isClosed) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cursor \"%s\" cannot go on, since it was closed or a FETCH was cut short"
              .formatted(statement.cursor()));
    }
    if (batch == null || row == batch.size()) {
      batch = null;
      Step step = rows == null ? Step.DONE : rows.next();
      if (!(step instanceof Step.Rows(Batch next))) {
        if (step instanceof Step.Done) {
          release();
        }
        return step;
      }
      batch = next;
      row = 0;
    }
    if (from > position) {
      int skipped = (int) Math.min(from - position, batch.size() - row);
      row += skipped;
      position += skipped;
      return new Step.Wait(ClientFutures.NOW);
    }
    int count = (int) Math.min(most, batch.size() - row);
    Vector[] copies = Batch.vectorsOf(columns().stream().map(Column::type).toList());
    for (int column = 0; column < copies.length; column++) {
      for (int i = row; i < row + count; i++) {
        copies[column].addFrom(batch.column(column), i);
      }
    }
    row += count;
    position += count;
    return new Step.Rows(new Batch(copies, count));
  }

  /** Says that the next rows wait for the client. */
  public void rest() {
    if (rows != null) {
      rows.rest();
    }
  }

  /** Ends the query. Whoever fetches afterwards gets an error, and not the end of the rows. */
  @Override
  public void close() {
    isClosed = true;
    release();
    memory.clear();
  }

  private void release() {
    rows = null;
    batch = null;
    asked = null;
    while (!releases.isEmpty()) {
      releases.pop().run();
    }
  }
}
