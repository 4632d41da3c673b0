package io.tidemark.coordinator.sinks;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Statement.ChangeBackup.Operation;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The sinks and backups that a transaction creates or resumes, as its other statements leave them.
 */
final class OutputStarts {
  private final List<Sink> newSinks = new ArrayList<>();
  private final Set<RelationId> resumedSinks = new HashSet<>();

  /** Their new names could not be followed here, so any later RESUME may mean them. */
  private final Set<RelationId> unrenamed = new HashSet<>();

  private final Set<String> backups = new HashSet<>();
  private Catalog catalog;

  OutputStarts(Catalog before, List<Statement.Ddl> parts) {
    catalog = before;
    parts.forEach(this::follow);
  }

  private void follow(Statement.Ddl ddl) {
    switch (ddl) {
      case Statement.Create(Relation.View view, _, _)
          when view.isSink() && catalog.find(view.qualifiedName()).isEmpty() ->
          newSinks.add(Sink.of(view));
      case Statement.AlterSink alter -> {
        var _ = apply(alter);
        if (alter.action() == Statement.AlterSink.Action.RESUME) {
          // One that is refused here may pass when it runs, as once a replacement has ended.
          resumedSinks.addAll(idOf(alter.name()));
          resumedSinks.addAll(unrenamed);
        }
      }
      case Statement.ChangeBackup change -> {
        if (apply(change)
            && (change.action() == Operation.CREATE || change.action() == Operation.RESUME)) {
          backups.add(change.name());
        }
      }
      case Statement.Rename rename -> {
        if (!apply(rename)) {
          unrenamed.addAll(idOf(rename.name()));
        }
      }
      case Statement.Drop _ -> {
        var _ = apply(ddl);
      }
      default -> {}
    }
  }

  private List<RelationId> idOf(QualifiedName name) {
    return catalog.find(name).map(Relation::id).stream().toList();
  }

  /** Returns whether a statement has had an effect. */
  private boolean apply(Statement.Ddl ddl) {
    long version = catalog.version();
    try {
      catalog = CatalogChanges.apply(catalog, ddl, List.of());
    } catch (SqlException _) {
      // It is about a relation that the transaction makes, or will get this error when it runs.
    }
    return catalog.version() != version;
  }

  /** Returns the catalog with the sinks' and backups' changes. */
  Catalog catalog() {
    return catalog;
  }

  List<Sink> newSinks() {
    return newSinks;
  }

  Optional<Sink> resumedSink(RelationId id) {
    return catalog.find(id).filter(_ -> resumedSinks.contains(id)).map(view -> Sink.of(view));
  }

  List<BackupDefinition> backups() {
    return catalog.backups().stream().filter(backup -> backups.contains(backup.name())).toList();
  }
}
