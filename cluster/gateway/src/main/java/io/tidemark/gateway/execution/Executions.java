package io.tidemark.gateway.execution;

import io.tidemark.gateway.copy.CopyOptions;
import io.tidemark.gateway.copy.CopyWriter;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Prepared;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Setting;
import io.tidemark.gateway.session.Variables;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts planned statements. */
public final class Executions {
  private Executions() {}

  /**
   * Starts a statement.
   *
   * @param last whether the implicit transaction, if this is in one, is known to end with it
   */
  public static Execution start(
      Session session, Planning planning, Vector[] parameters, boolean last) {
    Plan plan = planning.plan();
    Restriction restriction = Privileges.check(session, planning);
    if (plan.query() == null || !plan.calls().isEmpty()) {
      session.confirmations().expire();
    }
    // A query that is a whole transaction has no use for a hold on its epoch.
    boolean alone = last && !session.inBlock() && session.transaction().snapshot() == null;
    if (!alone && isQuery(plan)) {
      if (plan.ignoresEpoch()) {
        session.transaction().keep(planning.snapshot());
      } else {
        session.transaction().keepForQuery(planning.snapshot());
      }
    }
    if (!alone
        && restriction != null
        && restriction.masking() != null
        && (plan.statement() instanceof Statement.Ddl
            || plan.statement() instanceof Statement.Update)) {
      session.transaction().mask(restriction.masking());
    }
    return switch (plan.statement()) {
      case Statement.Query _ when plan.calls().isEmpty() ->
          new Reading(Reads.open(session, planning, parameters), false);
      case Statement.Explain _ ->
          new Reading(
              Reads.open(
                  session, planning, SessionCalls.withReadings(session, planning, parameters)),
              true);
      case Statement.Query _ -> SessionCalls.start(session, planning, parameters);
      case Statement.CopyOut copy when copy.options().containsKey(BackupDefinition.URL) ->
          new Exporting(
              session, planning, copy, SessionCalls.withReadings(session, planning, parameters));
      case Statement.CopyOut copy -> {
        CopyWriter writer =
            new CopyWriter(
                CopyOptions.of(copy.options()),
                copy.query().columns(),
                session.variables().current().zone());
        yield new CopyingOut(
            Reads.open(session, planning, SessionCalls.withReadings(session, planning, parameters)),
            writer);
      }
      case Statement.Declare _ -> Fetching.declare(session, planning, parameters, alone);
      case SessionStatement.Fetch fetch -> Fetching.start(session, fetch);
      case SessionStatement.Close(var name) -> close(session, name);
      case Statement.Subscribe subscribe ->
          Subscribing.start(session, planning, subscribe, parameters);
      case Statement.Write write -> {
        Reads.checkSources(session, write, planning.snapshot());
        yield Restriction.over(
            () -> Writes.start(session, planning, write, parameters, restriction, alone),
            restriction);
      }
      case Statement.CopyIn copy -> Writes.copyIn(session, planning, copy);
      case Statement.Ddl ddl ->
          Restriction.over(() -> Definitions.start(session, planning, ddl, alone), restriction);
      case SessionStatement.Begin begin -> {
        change(session, variables -> variables.set(begin.modes(), false));
        session.begin();
        yield Execution.done("BEGIN");
      }
      case SessionStatement.Commit _ when session.status() == Session.Status.FAILED ->
          commitFailed(session);
      case SessionStatement.Commit _ ->
          commit(
              session,
              () -> {
                session.changes().setCommittedEarly(false);
                return Execution.done("COMMIT");
              });
      case SessionStatement.Rollback _ -> rollBack(session);
      case SessionStatement.Savepoint point -> savepoint(session, point);
      case SessionStatement.SetVariable set -> set(session, set);
      case SessionStatement.SetModes set -> {
        change(session, variables -> variables.set(set.modes(), set.byDefault()));
        yield Execution.done("SET");
      }
      case SessionStatement.Show show -> new Showing(show.name(), session.variables().current());
      case SessionStatement.AddKey key -> {
        session.transaction().addKey(key);
        yield Execution.done("ALTER TABLE");
      }
      case SessionStatement.Lock _ -> {
        if (alone) {
          throw new SqlException(
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              "LOCK TABLE can only be used in transaction blocks");
        }
        session.transaction().keepForQuery(planning.snapshot());
        yield Execution.done("LOCK TABLE");
      }
      case SessionStatement.Prepare(var name, var sql, var types, var columns) -> {
        session.statements().makeRoomFor(name);
        session
            .statements()
            .put(
                name,
                new Prepared(
                    session.services().plans().parseAsWritten(sql, types), types, columns));
        yield Execution.done("PREPARE");
      }
      // Planning has put the prepared statement in the place of the first EXECUTE.
      case SessionStatement.Execute _ -> throw SqlException.unsupported("EXECUTE of an EXECUTE");
      case SessionStatement.Deallocate(var name) -> deallocate(session, name);
      case SessionStatement.DiscardAll _ -> discardAll(session);
      case SessionStatement.Nothing(var tag) -> {
        if (plan.creation() != null) {
          Writes.checkWritable(session);
          session.transaction().defer(plan.creation(), session.author(), planning.snapshot());
        }
        yield Execution.done(tag);
      }
    };
  }

  private static boolean isQuery(Plan plan) {
    return plan.query() != null
        && !(plan.statement() instanceof Statement.Subscribe)
        && !plan.onlyCommands();
  }

  /** Starts a short query that has been checked, as a transaction of its own. */
  public static Execution startShortQuery(
      PreparedQuery query,
      Snapshot snapshot,
      Vector[] parameters,
      @Nullable Restriction restriction) {
    return new Reading(Reads.open(query, snapshot, parameters, restriction), false);
  }

  /** Returns what tells a client that a query has ended. */
  public static String queryTag(long rows) {
    return rows == 1 ? "SELECT 1" : "SELECT " + rows;
  }

  /** Commits the session's transaction, and then goes on. */
  public static Execution commit(Session session, Supplier<Execution> sequel) {
    return Pending.after(
        session.commit(),
        _ -> {
          session.committed();
          return sequel.get();
        });
  }

  private static Execution commitFailed(Session session) {
    if (!session.wasRefusedToRecover()) {
      return rollBack(session);
    }
    session.rollBack();
    throw new SqlException(
        SqlState.IN_FAILED_SQL_TRANSACTION,
        "the whole transaction was rolled back: it had failed, and ROLLBACK TO is not supported");
  }

  private static Execution rollBack(Session session) {
    session.rollBack();
    return Execution.done("ROLLBACK");
  }

  /** Drivers wrap their own statements in savepoints. Nothing can roll back to one. */
  private static Execution savepoint(Session session, SessionStatement.Savepoint point) {
    if (!session.inBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "savepoints can only be used in transaction blocks");
    }
    if (point.release()) {
      session.transaction().releaseSavepoint(point.name());
      return Execution.done("RELEASE");
    }
    session.addSavepoint(point.name());
    return Execution.done("SAVEPOINT");
  }

  static Execution set(Session session, SessionStatement.SetVariable set) {
    Privileges.checkSet(session, set);
    change(
        session,
        set.value() == null && set.name().equals("all")
            ? Variables::resetAll
            : variables -> variables.set(Setting.named(set.name()), set.value(), set.local()));
    return Execution.done(set.value() == null ? "RESET" : "SET");
  }

  /** A change that is refused is undone with its transaction. */
  private static void change(Session session, Consumer<Variables> change) {
    Variables variables = session.variables();
    boolean readOnly = variables.isReadOnly();
    change.accept(variables);
    boolean hasRead = session.transaction().snapshot() != null;
    if (hasRead && readOnly && !variables.isReadOnly()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query");
    }
    if (session.inBlock()) {
      session.transaction().requireSameReadEpoch();
    } else {
      session.transaction().followReadEpoch();
    }
    variables.requireIsolation();
  }

  private static Execution deallocate(Session session, @Nullable String name) {
    if (name == null) {
      session.statements().deallocateAll();
      return Execution.done("DEALLOCATE ALL");
    }
    session.statements().deallocate(name);
    return Execution.done("DEALLOCATE");
  }

  private static Execution close(Session session, @Nullable String cursor) {
    if (cursor == null) {
      session.cursors().closeAll();
      return Execution.done("CLOSE CURSOR ALL");
    }
    session.cursors().close(cursor);
    return Execution.done("CLOSE CURSOR");
  }

  private static Execution discardAll(Session session) {
    if (session.inBlock()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    session.cursors().closeAll();
    session.statements().deallocateAll();
    session.locks().unlockAll();
    session.variables().resetAll();
    session.variables().set(Setting.SESSION_AUTHORIZATION, null, false);
    return Execution.done("DISCARD ALL");
  }
}
