package io.tidemark.upgrade.log;

import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Applies DDL to a catalog, with PostgreSQL's rules and errors. */
final class OldCatalogChanges {
  private OldCatalogChanges() {}

  /**
   * Returns the changed catalog, or the same one if the statement has nothing to do.
   *
   * @param errors those that the views have now
   */
  static Catalog apply(
      Catalog catalog, Statement.Ddl ddl, List<RelationStatus> errors, LogFormat rules) {
    return switch (ddl) {
      case Statement.Steps steps ->
          withLiveState(OldTransactions.stage(catalog, steps, errors, rules));
      case Statement.Create create -> create(catalog, create, rules);
      case Statement.Replace replace -> withLiveState(replace(catalog, replace, errors, rules));
      case Statement.Drop drop -> drop(catalog, drop);
      case Statement.Rename rename -> rename(catalog, rename);
      case Statement.AddColumns change -> OldAlterations.addColumns(catalog, change);
      case Statement.PauseSource pause -> pause(catalog, pause);
      case Statement.ReconnectSource change -> reconnect(catalog, change);
      case AccessChange.ChangeRights change -> OldRightsChanges.apply(catalog, change, rules);
      case AccessChange.ChangeUser change -> OldUserChanges.apply(catalog, change);
      default -> throw new InvariantViolation("no earlier release has logged " + ddl);
    };
  }

  /** Finds a relation even while it is building, since its name is taken and it can be dropped. */
  static Optional<Relation> named(Catalog catalog, QualifiedName name) {
    return named(catalog, name.joined());
  }

  /** Those releases knew names only joined. */
  static Optional<Relation> named(Catalog catalog, String name) {
    // A published relation comes before the one that is to replace it.
    return catalog
        .relations()
        .filter(relation ->
            relation.qualifiedName().joined().equals(name) && holdsItsName(catalog, relation))
        .findFirst();
  }

  static Optional<Relation> published(Catalog catalog, String joined) {
    return catalog
        .find(QualifiedName.fromJoined(joined))
        .or(() -> catalog.find(QualifiedName.inPublic(joined)));
  }

  /** The relations of a transaction take their names only when that commits. */
  static boolean holdsItsName(Catalog catalog, Relation relation) {
    return catalog.buildOf(relation.id()).map(Build::transaction).isEmpty();
  }

  private static Catalog create(Catalog catalog, Statement.Create create, LogFormat rules) {
    Relation relation = create.relation();
    Relation existing = named(catalog, relation.qualifiedName()).orElse(null);
    if (existing == null) {
      refuseIfBeingReplaced(catalog, relation.dependencies());
      refuseIfSuspended(catalog, List.of(relation));
      return catalog.adding(OldAlterations.fitted(relation, catalog));
    }
    if (create.ifNotExists()) {
      // Nobody can query it yet, and its build may still fail.
      if (existing.building() && rules != LogFormat.REQUESTS_OF_0_2) {
        throw stillBuilding(existing);
      }
      return catalog;
    }
    if (create.orReplace()) {
      throw existing.building() ? stillBuilding(existing) : changedMeanwhile(relation);
    }
    throw alreadyExists(relation.name());
  }

  private static SqlException alreadyExists(String name) {
    return new SqlException(
        SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name));
  }

  private static Catalog rename(Catalog catalog, Statement.Rename rename) {
    Optional<Relation> found = named(catalog, rename.name());
    if (found.isEmpty() && rename.ifExists()) {
      return catalog;
    }
    boolean anyKind = rename.kind() == ObjectKind.TABLE || rename.kind() == ObjectKind.INDEX;
    Relation relation =
        require(
            catalog,
            rename.name(),
            found.filter(_ -> anyKind).map(ObjectKind::of).orElse(rename.kind()));
    if (relation.building()) {
      throw stillBuilding(relation);
    }
    refuseIfBeingReplaced(catalog, List.of(relation.id()));
    if (named(catalog, rename.newName()).isPresent()) {
      throw alreadyExists(rename.newName());
    }
    return catalog.updating(relation.renamed(QualifiedName.inPublic(rename.newName())));
  }

  private static Catalog replace(
      Catalog catalog, Statement.Replace replace, List<RelationStatus> errors, LogFormat rules) {
    refuseIfBeingReplaced(catalog, replace.replaced());
    RelationId old = replace.replaced().getFirst();
    // Only a new build revives a view that has stopped.
    if (replace.repeats()
        && catalog.find(old).isPresent()
        && RelationStatus.withSuspensions(errors, catalog.suspended()).stream()
            .noneMatch(
                error -> error.lastsForGood() && replace.replaced().contains(error.view()))) {
      return catalog;
    }
    List<Relation> affected = catalog.withDependents(old);
    for (Relation relation : affected) {
      if (relation.building()) {
        throw stillBuilding(relation);
      }
    }
    if (!affected.stream().map(Relation::id).toList().equals(replace.replaced())
        || !affected.stream()
            .map(Relation::name)
            .toList()
            .equals(replace.versions().stream().map(Relation::name).toList())) {
      throw changedMeanwhile(replace.versions().getFirst());
    }
    Set<RelationId> inputs = new TreeSet<>();
    replace.versions().forEach(version -> inputs.addAll(version.dependencies()));
    replace.versions().forEach(version -> inputs.remove(version.id()));
    refuseIfBeingReplaced(catalog, inputs);
    // A view above may read a second suspended one, which could not be resumed first either.
    refuseIfSuspended(
        catalog.removing(replace.replaced()),
        rules == LogFormat.REQUESTS_OF_0_2 ? replace.versions() : replace.versions().subList(0, 1));
    Catalog added = catalog.adding(replace.versions(), replace.replaced(), replace.discards());
    return rules == LogFormat.REQUESTS_OF_0_2 ? added : added.withInheritedSuspensions();
  }

  /** The state of a view that was suspended meanwhile is out of date. */
  private static Catalog withLiveState(Catalog catalog) {
    for (RelationId suspended : catalog.suspended().keySet()) {
      if (!catalog.runsOperatorsOf(suspended)
          && catalog.views().anyMatch(view -> view.follows(suspended))) {
        throw changedMeanwhile(catalog.get(suspended));
      }
    }
    return catalog;
  }

  /** What came to depend on such a relation would lose it at the switch. */
  private static void refuseIfBeingReplaced(Catalog catalog, Collection<RelationId> relations) {
    for (Build build : catalog.builds()) {
      for (RelationId id : build.replaces()) {
        if (relations.contains(id)) {
          throw beingReplaced(catalog, id, build);
        }
      }
    }
  }

  static SqlException beingReplaced(Catalog catalog, RelationId id, Build build) {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "\"%s\" is being replaced; wait for CREATE OR REPLACE of \"%s\" to end, or cancel it"
            .formatted(catalog.get(id).name(), catalog.get(build.id()).name()));
  }

  /** A new view would start from rows that are out of date. */
  private static void refuseIfSuspended(Catalog catalog, List<Relation> added) {
    catalog
        .suspended()
        .forEach((id, reason) -> {
          if (added.stream()
              .anyMatch(relation ->
                  relation instanceof Relation.View view && view.dependencies().contains(id))) {
            throw new RelationStatus.Suspended(id, reason).in(catalog.get(id).name());
          }
        });
  }

  private static SqlException stillBuilding(Relation relation) {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "%s \"%s\" is still being built; wait for it, or cancel it"
            .formatted(ObjectKind.of(relation).noun(), relation.name()));
  }

  static SqlException changedMeanwhile(Relation relation) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "\"%s\" or what depends on it was changed meanwhile; try again".formatted(relation.name()));
  }

  private static Catalog drop(Catalog catalog, Statement.Drop drop) {
    Set<RelationId> doomed =
        catalog.withTheirBuilds(
            drop.names().stream()
                .filter(name -> !drop.ifExists() || named(catalog, name).isPresent())
                .map(name -> require(catalog, name, drop.kind()).id())
                .toList());
    // Relations come after what they depend on, so one pass finds indirect dependents too.
    for (Relation relation : catalog.userRelations()) {
      Optional<RelationId> input =
          relation.dependencies().stream().filter(doomed::contains).findFirst();
      if (input.isPresent()
          && doomed.add(relation.id())
          && !drop.cascade()
          && ObjectKind.of(relation) != ObjectKind.INDEX) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop %s because %s %s depends on it; use CASCADE to drop that too"
                .formatted(
                    catalog.get(input.get()).name(),
                    ObjectKind.of(relation).noun(),
                    relation.name()));
      }
    }
    return doomed.isEmpty() ? catalog : catalog.removing(doomed);
  }

  private static Catalog pause(Catalog catalog, Statement.PauseSource pause) {
    Relation.Source source = (Relation.Source) require(catalog, pause.name(), ObjectKind.SOURCE);
    return catalog.updating(source.with(source.options(), pause.paused()));
  }

  private static Catalog reconnect(Catalog catalog, Statement.ReconnectSource change) {
    Relation.Source changed = change.source();
    // The options were checked as a whole, so they are not merged with another session's.
    if (catalog.find(changed.id()).orElse(null) instanceof Relation.Source source
        && (change.earlier() == null
            || source.options().equals(change.earlier().options())
            || source.options().equals(changed.options()))) {
      return catalog.updating(source.with(changed.options(), source.paused()));
    }
    throw changedMeanwhile(changed);
  }

  private static Relation require(Catalog catalog, QualifiedName name, ObjectKind kind) {
    Relation relation =
        named(catalog, name)
            .orElseThrow(() ->
                new SqlException(
                    kind == ObjectKind.INDEX ? SqlState.UNDEFINED_OBJECT : SqlState.UNDEFINED_TABLE,
                    "%s \"%s\" does not exist".formatted(kind.noun(), name)));
    if (relation.id().value() < Catalog.FIRST_USER_ID) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "\"%s\" is a system table".formatted(name));
    }
    kind.require(relation);
    return relation;
  }
}
