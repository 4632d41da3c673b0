package io.tidemark.gateway.execution;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.write.ReturnedRows;
import io.tidemark.query.write.TablesRead;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT, UPDATE, DELETE or TRUNCATE that is a transaction of its own. Its client has seen
 * nothing of it yet, so after a conflict it is bound and run again, at the newest epoch. A long one
 * then reserves its table first. A DELETE for which a disk has no room is tried with only its keys.
 * One with RETURNING runs as a long one does, and sends its rows once it has committed.
 */
final class LoneWrite implements Execution {
  /** It gives up after so many conflicts, and this much time. */
  private static final int LEAST_TRIES = 8;

  private static final long LEAST_NANOS = Duration.ofSeconds(5).toNanos();

  private final Session session;
  private final Planning planning;
  private final Vector[] parameters;
  private final List<SqlType> parameterTypes;
  private final @Nullable List<Column> columns;
  private final long startNanos = System.nanoTime();

  /** Whether it has proved too long for an epoch, and finds its rows as a query would. */
  private boolean scans;

  /** Whether the attempt has only found that out, or only reserved the table. */
  private boolean unfinished;

  private @Nullable ReservedTable reserved;
  private boolean deletesKeyedRows;

  /** Why a DELETE could not run in the usual way, if it now goes by its rows' keys. */
  private @Nullable SqlException lackOfRoom;

  private int conflicts;

  /** Null while the statement is being bound again. */
  private @Nullable Execution attempt;

  LoneWrite(
      Session session, Planning planning, Vector[] parameters, @Nullable Restriction restriction) {
    this.session = session;
    this.planning = planning;
    this.parameters = parameters;
    parameterTypes = planning.plan().parameterTypes();
    columns = planning.plan().columns();
    scans = columns != null;
    attempt = start(parameters, restriction);
  }

  @Override
  public boolean isReady() {
    if (attempt == null && planning.advance()) {
      Restriction restriction = Privileges.check(session, planning);
      Reads.checkSources(
          session, (Statement.Write) planning.plan().statement(), planning.snapshot());
      // Its names may have come to stand for a view that hides rows.
      attempt = Restriction.over(() -> start(valuesForNewPlan(), restriction), restriction);
    }
    return attempt != null;
  }

  @Override
  public Step next() {
    try {
      Step step = requireNonNull(attempt).next();
      return step instanceof Step.Done && unfinished ? startAgain() : step;
    } catch (SqlException e) {
      if (e.state() == SqlState.INSUFFICIENT_RESOURCES && deletesKeyedRows) {
        if (lackOfRoom != null) {
          throw lackOfRoom;
        }
        lackOfRoom = e;
        scans = true;
      } else if (e.state() != SqlState.SERIALIZATION_FAILURE
          || (++conflicts >= LEAST_TRIES && System.nanoTime() - startNanos > LEAST_NANOS)) {
        throw e;
      }
      giveTableBack();
      return startAgain();
    }
  }

  @Override
  public String tag(long rowsSent) {
    return requireNonNull(attempt).tag(rowsSent);
  }

  @Override
  public void close() {
    endAttempt();
    giveTableBack();
  }

  private void endAttempt() {
    if (attempt != null) {
      attempt.close();
    }
  }

  private void giveTableBack() {
    if (reserved != null) {
      reserved.close();
      reserved = null;
    }
  }

  private Step startAgain() {
    session.changes().settleWithoutEffect();
    endAttempt();
    attempt = null;
    unfinished = false;
    planning.startAgain();
    return new Step.Wait(ClientFutures.NOW);
  }

  private Vector[] valuesForNewPlan() {
    Vector[] constants = planning.constants();
    List<SqlType> types = planning.plan().parameterTypes();
    if ((constants == null && !types.isEmpty() && !types.equals(parameterTypes))
        || !Objects.equals(columns, planning.plan().columns())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a table was replaced by one of other types while it was being written");
    }
    return constants == null ? parameters : constants;
  }

  private Execution start(Vector[] values, @Nullable Restriction restriction) {
    Statement.Write write = (Statement.Write) planning.plan().statement();
    Catalog catalog = planning.snapshot().catalog();
    deletesKeyedRows =
        write instanceof Statement.Delete
            && columns == null
            && catalog.get(write.table()) instanceof Relation.Table table
            && !table.primaryKey().isEmpty();
    if (conflicts > 0 && reserved == null && (scans || Transaction.mergesAtGateway(write))) {
      return reserve(write, (Relation.Table) catalog.get(write.table()));
    }
    QueryContext context =
        Reads.contextUnder(
            restriction, planning.snapshot(), SessionCalls.withReadings(session, planning, values));
    Executor background = session.services().background();
    LongConsumer memory = session.transaction().memory();
    Upload upload = session.transaction().newLoneUpload();
    planning.holdEpoch();
    Returning returning = planning.plan().returning();
    if (returning != null) {
      Transaction writes = Transaction.begin(memory, upload, new TablesRead());
      return Pending.afterCancellable(
          Writes.startOn(
              background, () -> writes.execute(write, returning, catalog, context, background)),
          rows ->
              Pending.afterCancellable(
                  Writes.startOn(
                      background, () -> writes.prepare().thenApply(_ -> writes.request())),
                  request -> send(write, request, rows)));
    }
    return Pending.afterCancellable(
        Writes.startOn(
            background,
            lackOfRoom != null && deletesKeyedRows
                ? () ->
                    Transaction.deleteByKeys((Statement.Delete) write, catalog, context, background)
                : scans
                    ? () -> Transaction.scan(write, catalog, context, background, memory, upload)
                    : () ->
                        Transaction.autocommit(
                            write, catalog, context, background, memory, upload)),
        request -> send(write, request, null));
  }

  /** The next attempt gets an epoch after which no other has written the table. */
  private Execution reserve(Statement.Write write, Relation.Table table) {
    ReservedTable wanted = new ReservedTable(session.services().cluster(), table);
    reserved = wanted;
    planning.close();
    return Pending.after(
        session.changes().write(wanted.holder().reserve()),
        _ -> {
          wanted.keepAlive();
          unfinished = true;
          return Writes.done(write, 0);
        });
  }

  private Execution send(Statement.Write write, byte[] request, @Nullable ReturnedRows rows) {
    planning.close();
    return Pending.after(
        session
            .changes()
            .write(
                reserved == null ? request : reserved.holder().sign(request),
                session.actor(),
                planning.plan(),
                planning.snapshot().catalog().version()),
        result -> {
          unfinished = Transaction.needsScan(result);
          scans |= unfinished;
          if (!unfinished) {
            session.changes().settle();
            if (reserved != null && reserved.holder().table().id().equals(write.table())) {
              reserved.used();
            }
          }
          if (rows == null || unfinished) {
            return Writes.done(write, Transaction.rowCount(result));
          }
          // No client must take a failure to read the rows for one to write them.
          session.changes().setCommittedEarly(true);
          giveTableBack();
          return Writes.done(write, rows);
        });
  }
}
