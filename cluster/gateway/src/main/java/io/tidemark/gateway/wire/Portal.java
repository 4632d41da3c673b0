package io.tidemark.gateway.wire;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.session.Activity;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Prepared;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Settings;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.Column;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement with its parameters. It gets its epoch and plan when first executed, but by
 * the search path of its Bind.
 */
final class Portal implements Task {
  private final Client client;
  private final @Nullable List<Column> columns;
  private final Vector[] parameters;
  private final FormatCodes formats;
  private final long chargedBytes;

  /** Is null once the portal has finished, so that it keeps no text or plan. */
  private @Nullable Run run;

  Portal(
      Client client,
      Prepared statement,
      Runnable releaseStatement,
      Vector[] parameters,
      FormatCodes formats,
      long chargedBytes) {
    this.chargedBytes = chargedBytes;
    this.client = client;
    this.columns = statement.columns();
    this.parameters = parameters;
    this.formats = formats;
    run = new Run(statement, releaseStatement);
  }

  long chargedBytes() {
    return chargedBytes;
  }

  void describe() {
    client.out().rowDescription(columns, formats);
  }

  /** Returns the task that sends at most this many more rows, or with zero all. */
  Task execute(int maxRows) {
    if (run == null && columns == null) {
      throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run");
    }
    client.session().activity().enter(Activity.State.ACTIVE);
    if (run != null) {
      run.limit = maxRows > 0 ? maxRows : Long.MAX_VALUE;
    }
    return this;
  }

  @Override
  public boolean advance() {
    if (run == null) {
      client.out().commandComplete("SELECT 0");
      return true;
    }
    return run.advance();
  }

  @Override
  public void close() {
    Run ended = run;
    run = null;
    if (ended != null) {
      ended.end();
    }
  }

  private final class Run {
    private final Prepared statement;
    private final Runnable releaseStatement;
    private final Settings settings = client.session().variables().current();
    private Planning planning;
    private final Readiness readiness =
        new Readiness(client.session(), unknown -> PipelineLookahead.statements(client, unknown));
    private @Nullable ResultSender running;
    private long limit;
    private boolean replanned;

    Run(Prepared statement, Runnable releaseStatement) {
      this.statement = statement;
      this.releaseStatement = releaseStatement;
      planning = new Planning(client.session(), statement.text(), 0).boundWith(settings);
    }

    boolean advance() {
      if (running == null) {
        if (!readiness.advance(planning)) {
          return false;
        }
        if (planning.statementCount() == 0) {
          client.out().signal(MessageWriter.Signal.EMPTY_QUERY);
          return true;
        }
        Plan plan = planning.plan();
        if (planning.constants() == null
            && !plan.parameterTypes().equals(statement.parameterTypes())) {
          return advanceWithPromisedTypes(plan);
        }
        statement.checkResultOf(plan);
        // Whether a statement is a transaction of its own depends on what the client sends next.
        // A query need not wait to learn that: in doubt, it keeps its epoch.
        boolean changes =
            plan.statement() instanceof Statement.Write
                || plan.statement() instanceof Statement.Ddl;
        int next = client.in().nextCommandType();
        if (changes && next == ClientInput.NONE) {
          planning.holdEpoch();
          return false;
        }
        running = new ResultSender(client, planning, parameters, formats, next == Message.SYNC);
      }
      switch (running.advance(limit)) {
        case BLOCKED -> {
          return false;
        }
        case SUSPENDED -> client.out().signal(MessageWriter.Signal.PORTAL_SUSPENDED);
        case DONE -> {
          client.out().commandComplete(running.tag());
          close();
        }
      }
      return true;
    }

    void end() {
      readiness.close();
      if (running != null) {
        running.close();
      }
      planning.close();
      releaseStatement.run();
    }

    /** A new catalog may suggest other types for the parameters than the client has been told. */
    private boolean advanceWithPromisedTypes(Plan plan) {
      Session session = client.session();
      SqlText text =
          session
              .services()
              .plans()
              .parseAsWritten(statement.text().sql(), statement.parameterTypes());
      if (replanned) {
        throw new InvariantViolation("declared parameter types became " + plan.parameterTypes());
      }
      replanned = true;
      planning.close();
      planning = new Planning(session, text, 0).boundWith(settings);
      return advance();
    }
  }
}
