package io.tidemark.gateway.execution;

import java.util.concurrent.ThreadLocalRandom;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Statement;

/** Runs CREATE, ALTER and DROP. Among other statements, they are put off until the commit. */
final class Definitions {
  private Definitions() {}

  static Execution start(Session session, Planning planning, Statement.Ddl bound, boolean alone) {
    Writes.checkWritable(session);
    Statement.Ddl ddl =
        Defaults.filledIn(withIds(bound), planning.snapshot()::checkedTimeMicros, session.variables().current().zone());
    if (alone) {
      planning.close();
      return Pending.after(
          session.changes().apply(ddl),
          _ -> {
            session.changes().settle();
            return Execution.done(tag(ddl));
          });
    }
    session.transaction().defer(ddl, session.actor(), planning.snapshot());
    return Execution.done(tag(ddl));
  }

  /** Gives each new role an id that no namesake has had. */
  private static Statement.Ddl withIds(Statement.Ddl ddl) {
    if (ddl instanceof Statement.Steps several) {
      return several.with(several.steps().stream().map(step -> step.with(withIds(step.ddl()))).toList());
    }
    return ddl instanceof AccessChange.ChangeUser change ? change.withId(ThreadLocalRandom.current().nextLong()) : ddl;
  }

  private static String tag(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create -> "CREATE " + ObjectKind.of(create.relation()).keywords();
      case Statement.Replace replace ->
          "CREATE " + ObjectKind.of(replace.versions().getFirst()).keywords();
      case Statement.Drop drop -> "DROP " + drop.kind().keywords();
      case Statement.PauseSource _, Statement.ReconnectSource _, Statement.WidenColumns _ ->
          "ALTER SOURCE";
      case Statement.AlterView _ -> "ALTER MATERIALIZED VIEW";
      case Statement.AlterSink _ -> "ALTER SINK";
      case Statement.ChangeBackup change -> change.verb() + " BACKUP";
      case Statement.AcceptState accept -> "ALTER " + accept.kind().keywords();
      case Statement.Rename rename -> "ALTER " + rename.kind().keywords();
      case Statement.AddColumns change -> "ALTER " + ObjectKind.of(change.widened()).keywords();
      case Statement.AcceptAllState _, Statement.FinalizeUpgrade _, Statement.ResetTime _ ->
          "ALTER CLUSTER";
      case Statement.Steps steps -> tag(steps.parts().getFirst());
      case AccessChange change -> change.tag();
    };
  }
}
