package io.tidemark.coordinator.state;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Applies DDL to a catalog, with PostgreSQL's rules and errors. */
final class CatalogChanges {
  private CatalogChanges() {}

  /** Returns the changed catalog, or the same one if the statement has nothing to do. */
  static Catalog apply(Catalog catalog, Statement.Ddl ddl) {
    return switch (ddl) {
      case Statement.Create create -> create(catalog, create);
      case Statement.Drop drop -> drop(catalog, drop);
      case Statement.PauseSource pause -> pause(catalog, pause);
    };
  }

  static Catalog publish(Catalog catalog, Relation.View view) {
    return replace(
        catalog,
        new Relation.View(
            view.id(),
            view.name(),
            view.columns(),
            view.sql(),
            view.plan(),
            view.options(),
            false));
  }

  static Catalog remove(Catalog catalog, Set<RelationId> ids) {
    return new Catalog(
        catalog.version() + 1,
        catalog.nextId(),
        catalog.userRelations().stream().filter(relation -> !ids.contains(relation.id())).toList());
  }

  /** Finds a relation even while it is building, since its name is taken and it can be dropped. */
  static Optional<Relation> named(Catalog catalog, String name) {
    return catalog.relations().filter(relation -> relation.name().equals(name)).findFirst();
  }

  private static Catalog create(Catalog catalog, Statement.Create create) {
    Relation relation = create.relation();
    if (named(catalog, relation.name()).isPresent()) {
      if (create.ifNotExists()) {
        return catalog;
      }
      if (create.orReplace()) {
        throw SqlException.unsupported("replacing an existing materialized view");
      }
      throw new SqlException(
          SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(relation.name()));
    }
    return catalog.adding(relation);
  }

  private static Catalog drop(Catalog catalog, Statement.Drop drop) {
    SortedMap<RelationId, String> doomed = new TreeMap<>();
    for (String name : drop.names()) {
      if (!drop.ifExists() || named(catalog, name).isPresent()) {
        doomed.put(require(catalog, name, drop.kind()).id(), name);
      }
    }
    // Views come after what they read, so one pass finds indirect dependents too.
    for (Relation.View view : catalog.views().toList()) {
      Optional<RelationId> input = view.reads().stream().filter(doomed::containsKey).findFirst();
      if (input.isPresent() && !doomed.containsKey(view.id())) {
        if (!drop.cascade()) {
          throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop %s because materialized view %s depends on it; use CASCADE to drop that too"
                  .formatted(doomed.get(input.get()), view.name()));
        }
        doomed.put(view.id(), view.name());
      }
    }
    return doomed.isEmpty() ? catalog : remove(catalog, doomed.keySet());
  }

  private static Catalog pause(Catalog catalog, Statement.PauseSource pause) {
    Relation.Source source =
        (Relation.Source) require(catalog, pause.name(), Statement.ObjectKind.SOURCE);
    return replace(
        catalog,
        new Relation.Source(
            source.id(),
            source.name(),
            source.columns(),
            source.primaryKey(),
            source.options(),
            pause.paused()));
  }

  private static Relation require(Catalog catalog, String name, Statement.ObjectKind kind) {
    String noun = kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    Relation relation =
        named(catalog, name)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "%s \"%s\" does not exist".formatted(noun, name)));
    if (relation.id().value() < Catalog.FIRST_USER_ID) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "\"%s\" is a system table".formatted(name));
    }
    boolean fits =
        switch (kind) {
          case SOURCE -> relation instanceof Relation.Source;
          case TABLE -> relation instanceof Relation.Table;
          case MATERIALIZED_VIEW -> relation instanceof Relation.View;
        };
    if (!fits) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a %s".formatted(name, noun));
    }
    return relation;
  }

  private static Catalog replace(Catalog catalog, Relation changed) {
    return new Catalog(
        catalog.version() + 1,
        catalog.nextId(),
        catalog.userRelations().stream()
            .map(old -> old.id().equals(changed.id()) ? changed : old)
            .toList());
  }
}
