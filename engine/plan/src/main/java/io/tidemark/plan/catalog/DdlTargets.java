package io.tidemark.plan.catalog;

import java.util.List;

/**
 * The existing objects that each kind of DDL names, which must not change under its transaction.
 */
final class DdlTargets {
  private DdlTargets() {}

  static List<QualifiedName> relations(Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Drop drop -> drop.names();
      case Statement.Rename rename -> List.of(rename.name());
      case Statement.AcceptState accept -> List.of(accept.name());
      case Statement.AlterView change -> List.of(change.name());
      case Statement.PauseSource pause -> List.of(pause.name());
      case Statement.AlterSink alter -> List.of(alter.name());
      case Statement.AddColumns change -> List.of(change.widened().qualifiedName());
      case Statement.WidenColumns change -> List.of(change.source().qualifiedName());
      case Statement.ReconnectSource change -> List.of(change.source().qualifiedName());
      case AccessChange.ChangeRights change -> change.relations();
      case AccessChange.ChangeOwner change -> List.of(change.name());
      case AccessChange.Comment comment -> List.of(comment.name());
      case Statement.Create _,
          Statement.Replace _,
          AccessChange.ChangeUser _,
          AccessChange.ChangeMembers _,
          AccessChange.ChangeDefaults _,
          AccessChange.ReassignOwned _,
          AccessChange.DropOwned _,
          AccessChange.CreateSchema _,
          AccessChange.AlterSchema _,
          AccessChange.DropSchemas _,
          AccessChange.CommentOnSchema _,
          Statement.ChangeBackup _,
          Statement.AcceptAllState _,
          Statement.FinalizeUpgrade _,
          Statement.ResetTime _,
          Statement.Steps _ ->
          List.of();
    };
  }

  static List<String> users(Statement.Ddl ddl) {
    return switch (ddl) {
      case AccessChange change -> change.roles();
      case Statement.Create _,
          Statement.Replace _,
          Statement.Drop _,
          Statement.Rename _,
          Statement.AddColumns _,
          Statement.WidenColumns _,
          Statement.ReconnectSource _,
          Statement.PauseSource _,
          Statement.AlterSink _,
          Statement.AcceptState _,
          Statement.AcceptAllState _,
          Statement.AlterView _,
          Statement.ChangeBackup _,
          Statement.FinalizeUpgrade _,
          Statement.ResetTime _,
          Statement.Steps _ ->
          List.of();
    };
  }
}
