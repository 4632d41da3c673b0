package io.tidemark.plan.access;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says what DDL does, without any option's value. */
public final class DdlWords {
  private DdlWords() {}

  /** Returns its command tag. */
  public static String tag(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create -> "CREATE " + ObjectKind.of(create.relation()).keywords();
      case Statement.Replace replace ->
          "CREATE " + ObjectKind.of(replace.versions().getFirst()).keywords();
      case Statement.Drop drop -> "DROP " + drop.kind().keywords();
      case Statement.PauseSource _, Statement.ReconnectSource _ -> "ALTER SOURCE";
      case Statement.WidenColumns change -> "ALTER " + ObjectKind.of(change.source()).keywords();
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

  /** Returns what it acts on. */
  public static String object(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create -> create.relation().name();
      case Statement.Replace replace ->
          replace.versions().getFirst().name()
              + (replace.discards() ? " replaced without its history" : " replaced");
      case Statement.Drop drop -> listed(drop.names());
      case Statement.Rename rename -> rename.name() + " TO " + rename.target();
      case Statement.PauseSource pause -> pause.name() + (pause.paused() ? " PAUSE" : " RESUME");
      case Statement.AlterSink alter -> alter.name() + " " + alter.action();
      case Statement.ChangeBackup change ->
          change.name() + (change.verb().equals("ALTER") ? " " + change.action() : "");
      case Statement.AlterView change ->
          change.name() + " SET " + listed(change.options().entrySet());
      case Statement.ReconnectSource change -> change.source().name() + " SET";
      case Statement.WidenColumns change -> change.source().name() + " ALTER COLUMN";
      case Statement.AddColumns change -> change.widened().name() + " ADD COLUMN";
      case Statement.AcceptState accept -> accept.name() + " ACCEPT STATE";
      case Statement.AcceptAllState _ -> "ACCEPT STATE";
      case Statement.FinalizeUpgrade _ -> "FINALIZE UPGRADE";
      case Statement.ResetTime _ -> "RESET TIME";
      case Statement.Steps steps -> object(steps.parts().getFirst());
      case AccessChange.ChangeUser change ->
          change.name()
              + option(change.administrator(), "SUPERUSER")
              + option(change.login(), "LOGIN")
              + option(change.inherit(), "INHERIT")
              + (change.password() == null ? "" : " PASSWORD")
              + (change.searchPath() == null ? "" : " SET search_path");
      case AccessChange.ChangeMembers change ->
          listed(change.groups())
              + (change.grants() ? " TO " : " FROM ")
              + listed(change.members());
      case AccessChange.ChangeRights change ->
          listed(change.privileges())
              + " ON "
              + target(change)
              + grantees(change.grants(), change.grantees());
      case AccessChange.ChangeDefaults change ->
          "FOR "
              + listed(change.owners())
              + (change.schemas().isEmpty() ? "" : " IN " + listed(change.schemas()))
              + " "
              + listed(change.privileges())
              + (change.ofSchemas() ? " ON SCHEMAS" : " ON TABLES")
              + grantees(change.grants(), change.grantees());
      case AccessChange.ChangeOwner change -> change.name() + " OWNER TO " + change.owner();
      case AccessChange.Comment comment ->
          comment.name() + (comment.column().isEmpty() ? "" : "." + comment.column());
      case AccessChange.CommentOnSchema comment -> "SCHEMA " + comment.name();
      case AccessChange.ReassignOwned change -> listed(change.owners()) + " TO " + change.heir();
      case AccessChange.DropOwned drop -> listed(drop.roles());
      case AccessChange.CreateSchema create -> create.name();
      case AccessChange.AlterSchema alter ->
          alter.name()
              + (alter.owner() == null ? " TO " + alter.newName() : " OWNER TO " + alter.owner());
      case AccessChange.DropSchemas drop -> listed(drop.names());
    };
  }

  private static String target(AccessChange.ChangeRights change) {
    return switch (change.scope()) {
      case RELATIONS -> change.names().isEmpty() ? "nothing" : listed(change.relations());
      case SCHEMAS -> "ALL TABLES IN SCHEMA " + listed(change.names());
      case EVERYTHING -> "everything";
      case SCHEMAS_THEMSELVES ->
          change.names().isEmpty() ? "nothing" : "SCHEMA " + listed(change.names());
      case DATABASE -> "DATABASE";
    };
  }

  private static String grantees(boolean grants, List<Grantee> all) {
    return (grants ? " TO " : " FROM ")
        + listed(
            all.stream().map(each -> each.equals(Grants.PUBLIC) ? "PUBLIC" : each.user()).toList());
  }

  private static String option(@Nullable Boolean value, String word) {
    return value == null ? "" : (value ? " " : " NO") + word;
  }

  private static String listed(Collection<?> items) {
    return items.stream().map(Object::toString).collect(Collectors.joining(", "));
  }
}
