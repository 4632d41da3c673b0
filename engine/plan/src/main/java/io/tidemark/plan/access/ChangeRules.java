package io.tidemark.plan.access;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Schema;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Authorizer} asks of each kind of DDL. No switch here has a default, so a new
 * statement or kind of relation does not compile until it has a rule. A name that stands for
 * nothing passes, and fails when the statement is applied.
 */
record ChangeRules(Catalog catalog, Rights rights) {
  void check(Statement.Ddl ddl) {
    if (rights.isAdministrator()) {
      return;
    }
    switch (ddl) {
      // Each of its steps is judged on the catalog that the earlier ones leave.
      case Statement.Steps _ -> {}
      case Statement.Create create -> create(create.relation());
      case Statement.Replace replace -> replace(replace);
      case Statement.Drop drop -> drop(drop);
      case Statement.Rename rename ->
          owned(rename.name())
              .ifPresent(_ -> requireOnSchema(rights, Privilege.CREATE, rename.target().schema()));
      case Statement.AddColumns change -> owned(change.widened().id());
      case Statement.WidenColumns(Relation.Source source, _, _, _) -> reconnect(source);
      case Statement.WidenColumns change -> owned(change.source().id());
      case Statement.ReconnectSource change -> reconnect(change.source());
      case Statement.PauseSource pause -> {
        owned(pause.name());
        require(BuiltInRole.PG_CREATE_SOURCE);
      }
      case Statement.AcceptState accept -> owned(accept.name());
      case Statement.AlterView change -> {
        owned(change.name());
        if (change.priority() == ViewPriority.CRITICAL) {
          require(BuiltInRole.PG_CREATE_CRITICAL_VIEW);
        }
      }
      case Statement.AlterSink alter -> {
        owned(alter.name());
        if (alter.action() != Statement.AlterSink.Action.PAUSE) {
          require(BuiltInRole.PG_CREATE_SINK);
        }
      }
      case Statement.ChangeBackup change -> backup(change);
      case Statement.AcceptAllState _, Statement.FinalizeUpgrade _, Statement.ResetTime _ ->
          requireAdministrator(rights, "alter the cluster");
      case AccessChange change -> access(change);
    }
  }

  private void access(AccessChange statement) {
    switch (statement) {
      case AccessChange.ChangeUser change -> {
        if (change.verb() != AccessChange.ChangeUser.Verb.ALTER
            || !change.name().equals(rights.role())
            || change.administrator() != null
            || change.login() != null
            || change.inherit() != null) {
          requireAdministrator(rights, "manage roles");
        }
      }
      case AccessChange.ChangeMembers change -> {
        change.roles().forEach(catalog.roles()::require);
        requireAdministrator(rights, "change the members of a role");
      }
      case AccessChange.ChangeRights change -> privileges(change);
      case AccessChange.ChangeDefaults change -> change.owners().forEach(this::requireMember);
      case AccessChange.ChangeOwner change -> {
        catalog.roles().require(change.owner());
        owned(change.name()).ifPresent(relation -> give(relation, change.owner()));
      }
      case AccessChange.Comment comment -> owned(comment.name());
      case AccessChange.CommentOnSchema comment -> ownedSchema(comment.name());
      case AccessChange.ReassignOwned change -> {
        change.roles().forEach(this::requireActsAs);
        ownedBy(change.owners()).forEach(relation -> give(relation, change.heir()));
        if (catalog.access().schemas().values().stream()
            .anyMatch(schema -> change.owners().contains(schema.owner()))) {
          requireCreatesSchemas();
        }
      }
      case AccessChange.DropOwned drop -> {
        drop.roles().forEach(this::requireActsAs);
        if (drop.revokes()) {
          requireAdministrator(rights, "revoke what others have granted");
        }
        if (drop.cascade()) {
          mayLose(withDependents(ownedBy(drop.roles())));
          catalog
              .access()
              .schemas()
              .forEach((name, schema) -> {
                if (drop.roles().contains(schema.owner())) {
                  mayLose(withDependents(inSchema(name)));
                }
              });
        }
      }
      case AccessChange.CreateSchema create -> {
        catalog.roles().require(create.owner());
        requireCreatesSchemas();
        requireMember(create.owner());
      }
      case AccessChange.AlterSchema alter -> {
        String owner = catalog.access().schema(alter.name()).owner();
        alter.roles().forEach(catalog.roles()::require);
        if (!owner.equals(alter.owner())) {
          ownedSchema(alter.name());
          alter.roles().forEach(this::requireMember);
          requireCreatesSchemas();
        }
      }
      case AccessChange.DropSchemas drop -> {
        drop.names().forEach(this::ownedSchema);
        drop.names().stream()
            .filter(_ -> drop.cascade())
            .forEach(name -> mayLose(withDependents(inSchema(name))));
      }
    }
  }

  private void privileges(AccessChange.ChangeRights change) {
    boolean isForOwners =
        switch (change.scope()) {
          case RELATIONS -> {
            change.relations().forEach(this::owned);
            yield change.sparesReaders();
          }
          case SCHEMAS_THEMSELVES -> {
            change.names().forEach(this::ownedSchema);
            yield true;
          }
          // For all others, the binder lists the relations.
          case SCHEMAS, EVERYTHING, DATABASE -> false;
        };
    if (!isForOwners) {
      requireAdministrator(rights, "grant or revoke that");
    }
  }

  private void create(Relation relation) {
    requireOnSchema(rights, Privilege.CREATE, relation.qualifiedName().schema());
    requireNames(relation);
    if (relation instanceof Relation.SourceTable table) {
      // It reads whatever the source's login may.
      owned(table.source());
    }
    if (relation instanceof Relation.Table table
        && !table.primaryKey().isEmpty()
        && catalog.find(table.qualifiedName()).isEmpty()) {
      // PostgreSQL looks the table up to give it its key.
      requireOnSchema(rights, Privilege.USAGE, table.qualifiedName().schema());
    }
    if (relation instanceof Relation.View view && view.isIndex()) {
      view.reads().forEach(this::owned);
    } else {
      requireActsAs(relation.header().owner().name());
    }
    powerFor(relation).ifPresent(this::require);
    requireNoFolder(archiveOf(relation).get(BackupDefinition.URL));
    if (relation instanceof Relation.Source source && FilePlace.isReadBy(source)) {
      requireNoFolder(source.options().get(BackupDefinition.URL));
    }
  }

  private void requireNames(Relation relation) {
    if (relation instanceof Relation.Derived derived) {
      derived
          .definition()
          .inputs()
          .forEach(input ->
              catalog
                  .find(input.relation())
                  .ifPresent(found ->
                      requireOnSchema(rights, Privilege.USAGE, found.qualifiedName().schema())));
    }
  }

  /** Returns the role that it takes to create a relation which affects more than its readers. */
  private static Optional<BuiltInRole> powerFor(Relation relation) {
    return switch (ObjectKind.of(relation)) {
      case SOURCE -> Optional.of(BuiltInRole.PG_CREATE_SOURCE);
      case SINK -> Optional.of(BuiltInRole.PG_CREATE_SINK);
      case MATERIALIZED_VIEW ->
          ViewPriority.in(((Relation.View) relation).options())
              .filter(ViewPriority.CRITICAL::equals)
              .map(_ -> BuiltInRole.PG_CREATE_CRITICAL_VIEW);
      case TABLE, VIEW, INDEX, FUNCTION -> Optional.empty();
    };
  }

  private void replace(Statement.Replace replace) {
    List<Relation> old =
        replace.replaced().stream().flatMap(id -> catalog.find(id).stream()).toList();
    if (replace.widens()) {
      // The step before it has altered the source, and the queries stay as they are.
      require(BuiltInRole.PG_CREATE_SOURCE);
      return;
    }
    Relation first = replace.versions().getFirst();
    requireOnSchema(rights, Privilege.CREATE, first.qualifiedName().schema());
    requireNames(first);
    catalog.find(replace.replaced().getFirst()).ifPresent(this::requireOwner);
    Stream.concat(Stream.of(first), old.stream())
        .filter(each -> !each.isSink())
        .forEach(each -> powerFor(each).ifPresent(this::require));
    // What the others have counted may be gone from its source.
    List<Relation> losing = replace.discards() ? old : CutViews.of(replace, catalog);
    losing.stream().filter(Relation::hasStateOfItsOwn).forEach(this::requireOwner);
  }

  private void drop(Statement.Drop drop) {
    for (QualifiedName name : drop.names()) {
      requireOnSchema(rights, Privilege.USAGE, name.schema());
      catalog
          .holderOf(name)
          .filter(found -> ObjectKind.of(found) == drop.kind())
          .ifPresent(relation -> {
            if (!rights.actsAs(catalog.access().schema(name.schema()).owner())) {
              requireOwner(relation);
            }
            mayLose(drop.cascade() ? withDependents(Stream.of(relation)) : List.of(relation));
          });
    }
  }

  /** A drop takes others' views along only if they can be made again. */
  private void mayLose(Collection<Relation> lost) {
    List<Relation> ofOthers = lost.stream().filter(each -> !rights.owns(each)).toList();
    // What a view has counted may be gone from its source.
    Set<RelationId> overSources = ofOthers.isEmpty() ? Set.of() : holdersOfEvents();
    ofOthers.stream()
        .filter(each ->
            powerFor(each).isPresent()
                || (each.hasStateOfItsOwn() && overSources.contains(each.id())))
        .forEach(this::requireOwner);
  }

  private Collection<Relation> withDependents(Stream<Relation> relations) {
    return catalog.withDependents(relations.map(Relation::id).collect(Collectors.toSet()));
  }

  /** Returns the sources, and all that is made of their events. */
  private Set<RelationId> holdersOfEvents() {
    return withDependents(catalog.userRelations().stream().filter(CutViews::hasEvents)).stream()
        .map(Relation::id)
        .collect(Collectors.toSet());
  }

  /** New options could send the stored secrets to another server. */
  private void reconnect(Relation.Source source) {
    owned(source.id());
    require(BuiltInRole.PG_CREATE_SOURCE);
    if (catalog
        .find(source.id())
        .filter(now -> archiveOf(now).equals(archiveOf(source)))
        .isEmpty()) {
      requireNoFolder(archiveOf(source).get(BackupDefinition.URL));
    }
  }

  /** Returns what a source does to the files of its archive, if it has one. */
  private static Map<String, String> archiveOf(Relation relation) {
    ArchiveOptions archive =
        relation instanceof Relation.Source source ? ArchiveOptions.of(source) : null;
    return archive == null
        ? Map.of()
        : Map.of(
            BackupDefinition.URL,
            archive.url(),
            "claim",
            archive.claim(),
            "keep",
            String.valueOf(archive.keep()));
  }

  private void requireNoFolder(@Nullable String url) {
    if (url != null && !url.startsWith("s3://")) {
      requireAdministrator(rights, "name the nodes' folders");
    }
  }

  private void backup(Statement.ChangeBackup change) {
    require(BuiltInRole.PG_MANAGE_BACKUPS);
    requireNoFolder(change.options().get(BackupDefinition.URL));
    catalog.backup(change.name()).ifPresent(backup -> requireNoFolder(backup.url()));
  }

  private void give(Relation relation, String heir) {
    if (!relation.header().owner().name().equals(heir)
        && ObjectKind.of(relation) != ObjectKind.INDEX) {
      requireMember(heir);
      requireOnSchema(
          Rights.of(rights.in(), heir), Privilege.CREATE, relation.qualifiedName().schema());
    }
  }

  private Stream<Relation> ownedBy(List<String> roles) {
    return catalog.userRelations().stream()
        .filter(each -> roles.contains(each.header().owner().name()));
  }

  private Stream<Relation> inSchema(String name) {
    return catalog.userRelations().stream()
        .filter(each -> each.qualifiedName().schema().equals(name));
  }

  private Optional<Relation> owned(QualifiedName name) {
    requireOnSchema(rights, Privilege.USAGE, name.schema());
    Optional<Relation> found = catalog.holderOf(name);
    found.ifPresent(this::requireOwner);
    return found;
  }

  private void owned(RelationId id) {
    catalog
        .find(id)
        .ifPresent(relation -> {
          requireOnSchema(rights, Privilege.USAGE, relation.qualifiedName().schema());
          requireOwner(relation);
        });
  }

  void requireOwner(Relation relation) {
    if (!rights.owns(relation)) {
      throw denied(
          "must be owner of %s %s"
              .formatted(ObjectKind.of(relation).noun(), relation.qualifiedName().name()));
    }
  }

  private void ownedSchema(String name) {
    Schema schema = catalog.access().schemas().get(name);
    if (schema != null && !rights.actsAs(schema.owner())) {
      throw denied("must be owner of schema %s".formatted(name));
    }
  }

  private void requireCreatesSchemas() {
    if (!rights.hasOnDatabase(Privilege.CREATE)) {
      throw denied("permission denied for database tidemark");
    }
  }

  private void requireMember(String role) {
    catalog.roles().require(role);
    if (!rights.isMemberOf(role)) {
      throw denied("must be member of role \"%s\"".formatted(role));
    }
  }

  private void requireActsAs(String role) {
    catalog.roles().require(role);
    if (!rights.actsAs(role)) {
      throw denied("permission denied: must have the privileges of role \"%s\"".formatted(role));
    }
  }

  void require(BuiltInRole power) {
    if (!rights.has(power)) {
      throw denied(
          "permission denied: only administrators and members of %s may do that"
              .formatted(power.sqlName()));
    }
  }

  static void requireAdministrator(Rights holder, String action) {
    if (!holder.isAdministrator()) {
      throw denied("permission denied: only administrators may %s".formatted(action));
    }
  }

  static void requireOnSchema(Rights holder, Privilege privilege, String schema) {
    if (!holder.hasOnSchema(privilege, schema)
        && holder.in().access().schemas().containsKey(schema)) {
      throw denied("permission denied for schema %s".formatted(schema));
    }
  }

  static SqlException deniedFor(Relation relation) {
    return denied(
        "permission denied for %s %s"
            .formatted(ObjectKind.of(relation).noun(), relation.qualifiedName().name()));
  }

  static SqlException denied(String message) {
    return new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, message);
  }
}
