package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Statement.ChangeBackup;
import io.tidemark.sql.grammar.SqlParser.AlterBackupContext;
import io.tidemark.sql.grammar.SqlParser.CreateBackupContext;
import io.tidemark.sql.grammar.SqlParser.DropBackupContext;
import io.tidemark.types.SqlException;
import java.util.Locale;
import java.util.Map;

/** Binds CREATE, ALTER and DROP BACKUP. */
final class BackupBinder {
  private BackupBinder() {}

  static ChangeBackup bind(CreateBackupContext create) {
    return new ChangeBackup(
        create.name().getText(),
        ChangeBackup.Operation.CREATE,
        Options.of(create.withOptions()),
        create.ifNotExists() != null);
  }

  static ChangeBackup bind(AlterBackupContext alter) {
    Map<String, String> changes = Options.of(alter.option());
    if (changes.containsKey(BackupDefinition.URL)) {
      throw SqlException.unsupported("changing the url of a backup");
    }
    var action = ChangeBackup.Operation.valueOf(alter.verb.getText().toUpperCase(Locale.ROOT));
    return new ChangeBackup(alter.name().getText(), action, changes, false);
  }

  static ChangeBackup bind(DropBackupContext drop) {
    return new ChangeBackup(
        drop.name().getText(), ChangeBackup.Operation.DROP, Map.of(), drop.exists != null);
  }
}
