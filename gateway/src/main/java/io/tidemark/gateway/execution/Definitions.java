package io.tidemark.gateway.execution;

import io.tidemark.gateway.session.Session;
import io.tidemark.plan.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/**
 * Runs CREATE, ALTER and DROP, which the cluster cannot undo. Inside BEGIN one such statement is
 * therefore put off until COMMIT. Outside, each commits what came before it and takes effect.
 */
final class Definitions {
  private Definitions() {}

  static Execution start(Session session, Statement.Ddl ddl) {
    Writes.checkWritable(session);
    if (!session.inBlock()) {
      boolean commitsWrites = session.transaction().hasWritten();
      return Executions.commit(
          session,
          () -> {
            if (commitsWrites) {
              session.changes().setPartlyCommitted(true);
            }
            return apply(session, ddl);
          });
    }
    if (session.transaction().hasWritten()) {
      throw notAlone();
    }
    session.transaction().defer(ddl);
    return Execution.done(tag(ddl));
  }

  static SqlException notAlone() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "CREATE, ALTER or DROP together with other statements in a transaction block is not"
            + " supported; commit after each, or turn on autocommit");
  }

  private static Execution apply(Session session, Statement.Ddl ddl) {
    return Pending.after(
        session.changes().apply(ddl),
        _ -> {
          session.changes().settle();
          session.changes().setPartlyCommitted(true);
          return Execution.done(tag(ddl));
        });
  }

  private static String tag(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create ->
          "CREATE " + Statement.ObjectKind.of(create.relation()).keywords();
      case Statement.Replace replace ->
          "CREATE " + Statement.ObjectKind.of(replace.versions().getFirst()).keywords();
      case Statement.Drop drop -> "DROP " + drop.kind().keywords();
      case Statement.PauseSource _, Statement.ReconnectSource _ -> "ALTER SOURCE";
      case Statement.ChangeUser user -> user.verb() + " ROLE";
    };
  }
}
