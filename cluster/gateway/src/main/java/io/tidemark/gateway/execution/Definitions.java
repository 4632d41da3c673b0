package io.tidemark.gateway.execution;

import io.tidemark.gateway.session.PendingDdl;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.plan.access.DdlWords;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import java.util.concurrent.ThreadLocalRandom;

/** Runs CREATE, ALTER and DROP. Among other statements, they are put off until the commit. */
final class Definitions {
  private Definitions() {}

  static Execution start(Session session, Planning planning, Statement.Ddl bound, boolean alone) {
    Writes.checkWritable(session);
    Statement.Ddl ddl =
        Defaults.filledIn(withIds(bound), planning.snapshot()::checkedTimeMicros, planning.zone());
    if (ddl instanceof Statement.Create(Relation.SourceTable table, boolean ifNotExists, _)) {
      // Later statements of its transaction need its columns.
      PendingDdl earlier = session.transaction().ddl();
      Catalog catalog = earlier == null ? planning.snapshot().catalog() : earlier.catalog();
      return Pending.afterCancellable(
          session.services().sourceChecks().describe(table, catalog),
          described ->
              run(session, planning, new Statement.Create(described, ifNotExists, false), alone));
    }
    return run(session, planning, ddl, alone);
  }

  private static Execution run(
      Session session, Planning planning, Statement.Ddl ddl, boolean alone) {
    if (alone) {
      planning.close();
      return Pending.after(
          session.changes().apply(ddl),
          _ -> {
            session.changes().settle();
            return Execution.done(DdlWords.tag(ddl));
          });
    }
    session.transaction().defer(ddl, session.author(), planning.snapshot());
    return Execution.done(DdlWords.tag(ddl));
  }

  /** Gives each new role an id that no namesake has had. */
  private static Statement.Ddl withIds(Statement.Ddl ddl) {
    if (ddl instanceof Statement.Steps several) {
      return several.with(
          several.steps().stream().map(step -> step.with(withIds(step.ddl()))).toList());
    }
    return ddl instanceof AccessChange.ChangeUser change
        ? change.withId(ThreadLocalRandom.current().nextLong())
        : ddl;
  }
}
