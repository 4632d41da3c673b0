package io.tidemark.gateway.wire;

import io.tidemark.gateway.execution.Execution;
import io.tidemark.gateway.execution.Executions;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.session.OpenTransaction;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits an implicit transaction ahead of the queries that end it, as in {@code CREATE VIEW v …;
 * SELECT * FROM v}. Only committed DDL can be queried.
 *
 * <p>The transaction must stay whole. So it is refused, before anything commits, if a change or a
 * ROLLBACK follows or may follow, or if an earlier query has seen an older epoch. The remaining
 * statements are planned first, so that a mistake in one of them commits nothing either.
 */
final class EarlyCommit implements Task {
  private static final Vector[] NO_PARAMETERS = {};

  /** One statement of a text. */
  record Later(SqlText text, int index) {}

  /** Looks at what the client has sent after the statement in hand. */
  interface Lookahead {
    /**
     * Returns the statements up to the end of the string or the Sync, or null until they are in.
     *
     * @param unknown is thrown if they cannot be known before the statement in hand has run
     */
    @Nullable List<Later> statements(SqlException unknown);
  }

  private final Session session;
  private final Planning waiting;
  private final Lookahead lookahead;
  private final SqlException refusal;
  private @Nullable Deque<Later> unchecked;
  private @Nullable Planning checking;
  private @Nullable Execution trial;
  private @Nullable CompletableFuture<?> commit;

  /** Takes a planned statement, and why it needs the commit. It is planned anew afterwards. */
  EarlyCommit(Session session, Planning waiting, String reason, Lookahead lookahead) {
    this.session = session;
    this.waiting = waiting;
    this.lookahead = lookahead;
    refusal = OpenTransaction.needsCommit(reason);
    if (session.inBlock() || session.transaction().hasQueried() || !mayFollow(waiting.plan())) {
      throw refusal;
    }
  }

  @Override
  public boolean advance() {
    if (commit == null) {
      if (!checkTheRest()) {
        return false;
      }
      waiting.startAgain();
      commit = session.commit();
    }
    if (!session.waiter().isReady(commit)) {
      return false;
    }
    var _ = ClientFutures.result(commit);
    session.committedEarly();
    return true;
  }

  @Override
  public void close() {
    if (trial != null) {
      trial.close();
      trial = null;
    }
    if (checking != null) {
      checking.close();
      checking = null;
    }
  }

  private boolean checkTheRest() {
    if (unchecked == null) {
      List<Later> rest = lookahead.statements(refusal);
      if (rest == null) {
        return false;
      }
      unchecked = new ArrayDeque<>(rest);
    }
    while (!unchecked.isEmpty()) {
      if (checking == null) {
        checking =
            new Planning(session, unchecked.getFirst().text, unchecked.getFirst().index, false);
      }
      if (!checking.advance()) {
        return false;
      }
      if (checking.statementCount() > 0) {
        if (checking.plan().statement() instanceof SessionStatement.Commit) {
          unchecked.clear();
        } else if (!mayFollow(checking.plan())) {
          throw refusal;
        } else if (!tryOut(checking)) {
          return false;
        }
      }
      unchecked.pollFirst();
      close();
    }
    session.activity().began(waiting.text().sql());
    return true;
  }

  private static boolean mayFollow(Plan plan) {
    return switch (plan.statement()) {
      case Statement.Write _, Statement.CopyIn _, Statement.Ddl _ -> false;
      case SessionStatement.Begin _, SessionStatement.Rollback _, SessionStatement.Savepoint _ ->
          false;
      default -> true;
    };
  }

  /** Runs a query of constants for its errors, which need not wait for the commit. */
  private boolean tryOut(Planning planned) {
    if (trial == null) {
      Plan plan = planned.plan();
      PreparedQuery query = plan.query();
      Vector[] values = Objects.requireNonNullElse(planned.constants(), NO_PARAMETERS);
      if (query == null
          || !plan.isShortQuery()
          || !query.reads().isEmpty()
          || values.length < plan.parameterTypes().size()) {
        return true;
      }
      trial = Executions.startShortQuery(query, planned.snapshot(), values, null);
    }
    Step step = trial.next();
    if (step instanceof Step.Done) {
      return true;
    }
    session.waiter().await(step instanceof Step.Wait wait ? wait.ready() : ClientFutures.NOW);
    return false;
  }
}
