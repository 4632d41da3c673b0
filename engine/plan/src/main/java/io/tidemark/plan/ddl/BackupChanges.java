package io.tidemark.plan.ddl;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Applies what DDL does to continuous backups. */
final class BackupChanges {
  /** Each takes threads and buffers on every worker. */
  private static final int MAX_BACKUPS = 8;

  private BackupChanges() {}

  static Catalog apply(Catalog catalog, Statement.ChangeBackup change) {
    BackupDefinition old = catalog.backup(change.name()).orElse(null);
    boolean creates = change.action() == Statement.ChangeBackup.Operation.CREATE;
    if (creates != (old == null)) {
      if (change.conditional()) {
        return catalog;
      }
      throw new SqlException(
          creates ? SqlState.DUPLICATE_OBJECT : SqlState.UNDEFINED_OBJECT,
          "backup \"%s\" %s"
              .formatted(change.name(), creates ? "already exists" : "does not exist"));
    }
    List<BackupDefinition> all = new ArrayList<>(catalog.backups());
    all.remove(old);
    BackupDefinition before = old == null ? BackupDefinition.of(change.name(), Map.of()) : old;
    switch (change.action()) {
      case CREATE, SET -> all.add(checked(before.changed(change.options()), all));
      case PAUSE -> all.add(before.withPaused(true));
      case RESUME -> all.add(before.withPaused(false));
      case DROP -> {}
    }
    all.sort(Comparator.comparing(BackupDefinition::name));
    return catalog.next().backups(List.copyOf(all)).build();
  }

  private static BackupDefinition checked(BackupDefinition backup, List<BackupDefinition> others) {
    backup.check();
    if (others.size() >= MAX_BACKUPS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most %d backups".formatted(MAX_BACKUPS));
    }
    for (BackupDefinition other : others) {
      if (other.address().equals(backup.address())) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "backup \"%s\" has that url already".formatted(other.name()));
      }
    }
    return backup;
  }
}
