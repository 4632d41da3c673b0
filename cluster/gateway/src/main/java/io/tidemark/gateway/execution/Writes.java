package io.tidemark.gateway.execution;

import io.tidemark.gateway.copy.CopiedRows;
import io.tidemark.gateway.copy.CopyOptions;
import io.tidemark.gateway.session.OpenTransaction;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.SourceChecks;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.write.ReturnedRows;
import io.tidemark.query.write.Transaction;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs INSERT, UPDATE, DELETE and COPY FROM. */
final class Writes {
  private Writes() {}

  static Execution start(
      Session session,
      Planning planning,
      Statement.Write write,
      Vector[] parameters,
      @Nullable Restriction restriction,
      boolean alone) {
    checkWritable(session);
    Returning returning = planning.plan().returning();
    if (planning.snapshot().isTimeAhead() && expressionsOf(write).anyMatch(Expr::usesNow)) {
      planning.snapshot().checkTime();
    }
    OpenTransaction transaction = session.transaction();
    Statement.Create creation = planning.plan().creation();
    if (creation != null) {
      transaction.defer(creation, session.author(), planning.snapshot());
    } else if (alone) {
      return new LoneWrite(session, planning, parameters, restriction);
    }
    Snapshot snapshot = planning.snapshot();
    Catalog catalog = transaction.catalogForWrites(snapshot);
    QueryContext context =
        Reads.contextUnder(
            restriction, snapshot, SessionCalls.withReadings(session, planning, parameters));
    Executor background = session.services().background();
    transaction.keep(snapshot);
    transaction.claim(session.actor(), planning.plan());
    Transaction writes = transaction.writes();
    if (returning != null) {
      return Pending.afterCancellable(
          startOn(background, () -> writes.execute(write, returning, catalog, context, background)),
          rows -> done(write, rows));
    }
    return Pending.afterCancellable(
        startOn(background, () -> writes.execute(write, catalog, context, background)),
        count ->
            creation == null ? done(write, count) : Execution.done(Executions.queryTag(count)));
  }

  /** The rows of an INSERT also carry the time for its ON CONFLICT. */
  private static Stream<Expr> expressionsOf(Statement.Write write) {
    return switch (write) {
      case Statement.Insert insert -> Rels.expressions(insert.rows()).stream();
      case Statement.Update update ->
          Stream.concat(Stream.of(update.condition()), update.newRow().stream());
      case Statement.Delete delete -> Stream.of(delete.condition());
      case Statement.Truncate _ -> Stream.empty();
    };
  }

  static Execution copyIn(Session session, Planning planning, Statement.CopyIn copy) {
    checkWritable(session);
    Catalog catalog = session.transaction().catalogForWrites(planning.snapshot());
    Relation.Table table = (Relation.Table) catalog.get(copy.table());
    session.transaction().keep(planning.snapshot());
    session.transaction().claim(session.actor(), planning.plan());
    Transaction writes = session.transaction().writes();
    Zone zone = session.variables().current().zone();
    if (copy.options().containsKey(BackupDefinition.URL)) {
      SourceChecks connectors = session.services().sourceChecks();
      // A file may lack any column.
      List<Vector> defaults =
          Defaults.of(table, List.of(), planning.snapshot()::checkedTimeMicros, zone);
      return new Importing(
          connectors.files().read(copy.options(), table.columns(), copy.columns(), defaults),
          connectors.executor(),
          table,
          writes);
    }
    CopyOptions options = CopyOptions.of(copy.options());
    CopiedRows rows =
        new CopiedRows(
            table,
            copy.columns(),
            Defaults.of(table, copy.columns(), planning.snapshot()::checkedTimeMicros, zone),
            batch -> writes.insert(table, batch));
    return new CopyingIn(options.reader(rows, zone), rows, options.binary(), writes::room);
  }

  static void checkWritable(Session session) {
    if (session.variables().current().readEpoch().isPresent()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION, "cannot change anything while read_epoch is set");
    }
    session.transaction().requireOneEpoch();
    if (session.variables().isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION, "cannot change anything in a read-only transaction");
    }
  }

  static Execution done(Statement.Write write, long count) {
    String verb =
        switch (write) {
          case Statement.Insert _ -> "INSERT 0 ";
          case Statement.Update _ -> "UPDATE ";
          case Statement.Delete _ -> "DELETE ";
          case Statement.Truncate _ -> "TRUNCATE TABLE";
        };
    return Execution.done(write instanceof Statement.Truncate ? verb : verb + count);
  }

  static Execution done(Statement.Write write, ReturnedRows rows) {
    return new Execution() {
      @Override
      public Step next() {
        return rows.next();
      }

      @Override
      public String tag(long rowsSent) {
        return Writes.done(write, rows.count()).tag(rowsSent);
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  /** Starts work on another thread. Cancelling the result cancels the work's own future. */
  @SuppressWarnings("FutureReturnValueIgnored")
  static <T> CompletableFuture<T> startOn(Executor executor, Supplier<CompletableFuture<T>> work) {
    AtomicBoolean ended = new AtomicBoolean();
    // It may do much before it has a future of its own.
    CompletableFuture<CompletableFuture<T>> started =
        CompletableFuture.supplyAsync(
            () -> WorkLimit.current().or(ended::get).over(work), executor);
    CompletableFuture<T> result = started.thenCompose(running -> running);
    result.whenComplete((_, _) -> {
      ended.set(true);
      started.thenAccept(running -> running.cancel(false));
    });
    return result;
  }
}
