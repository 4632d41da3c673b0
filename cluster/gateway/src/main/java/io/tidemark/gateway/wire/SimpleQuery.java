package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.session.Planning;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the statements of a Query message, one after the other. */
final class SimpleQuery implements Task {
  private static final Vector[] NO_PARAMETERS = {};

  private final Client client;
  private final Readiness readiness;
  private int index;
  private Planning planning;

  private @Nullable ResultSender running;
  private @Nullable ImplicitCommit commit;
  private @Nullable String lastTag;

  SimpleQuery(Client client, SqlText text) {
    this.client = client;
    readiness = new Readiness(client.session(), _ -> laterStatements());
    planning = new Planning(client.session(), text, 0);
  }

  @Override
  public boolean advance() {
    if (commit == null) {
      if (!runStatement()) {
        return false;
      }
      close();
      if (!isLast()) {
        client.out().commandComplete(requireNonNull(lastTag));
        planning = new Planning(client.session(), planning.text(), ++index);
        client.session().waiter().yieldToOthers();
        return false;
      }
      commit = new ImplicitCommit(client.session());
    }
    // The last tag waits for the commit, so that the client sees either it or an error.
    if (!commit.advance()) {
      return false;
    }
    if (lastTag == null) {
      client.out().signal(MessageWriter.Signal.EMPTY_QUERY);
    } else {
      client.out().commandComplete(lastTag);
    }
    return true;
  }

  @Override
  public void close() {
    if (running != null) {
      running.close();
      running = null;
    }
    readiness.close();
    planning.close();
  }

  private boolean runStatement() {
    if (running == null) {
      if (!readiness.advance(planning)) {
        return false;
      }
      if (planning.statementCount() == 0) {
        return true;
      }
      running = start(planning.plan());
    }
    if (running.advance(Long.MAX_VALUE) != ResultSender.Progress.DONE) {
      return false;
    }
    lastTag = running.tag();
    return true;
  }

  private List<EarlyCommit.Later> laterStatements() {
    return IntStream.range(index + 1, planning.statementCount())
        .mapToObj(later -> new EarlyCommit.Later(planning.text(), later))
        .toList();
  }

  private ResultSender start(Plan plan) {
    if (planning.constants() == null && !plan.parameterTypes().isEmpty()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    ResultSender started =
        new ResultSender(client, planning, NO_PARAMETERS, FormatCodes.TEXT, isLast());
    started.describe();
    return started;
  }

  private boolean isLast() {
    return index + 1 >= planning.statementCount();
  }
}
