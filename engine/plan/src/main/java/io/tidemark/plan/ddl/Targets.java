package io.tidemark.plan.ddl;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the relations that DDL acts on, and refuses those that it cannot act on now. */
final class Targets {
  private Targets() {}

  /** As in PostgreSQL, ALTER TABLE and ALTER INDEX take any relation. */
  static Relation requireToAlter(Catalog catalog, QualifiedName name, ObjectKind kind) {
    boolean anyKind = kind == ObjectKind.TABLE || kind == ObjectKind.INDEX;
    return require(
        catalog,
        name,
        catalog.holderOf(name).filter(_ -> anyKind).map(ObjectKind::of).orElse(kind));
  }

  /** Fails if a relation is being built or replaced, so that its header must stay as it is. */
  static void requireSettled(Catalog catalog, List<Relation> relations) {
    refuseIfBuilding(relations);
    refuseIfBeingReplaced(catalog, relations.stream().map(Relation::id).toList());
  }

  static List<Relation> withIndexes(Catalog catalog, Relation table) {
    return Stream.<Relation>concat(
            Stream.of(table),
            catalog.views().filter(view -> view.isIndex() && view.reads().contains(table.id())))
        .toList();
  }

  /** What came to depend on such a relation would lose it at the switch. */
  static void refuseIfBeingReplaced(Catalog catalog, Collection<RelationId> relations) {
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

  static void refuseIfBuilding(List<Relation> relations) {
    for (Relation relation : relations) {
      if (relation.building()) {
        throw stillBuilding(relation);
      }
    }
  }

  static SqlException stillBuilding(Relation relation) {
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

  static Catalog dropping(Catalog catalog, List<Relation> relations, boolean cascade) {
    Set<RelationId> doomed = catalog.withTheirBuilds(relations.stream().map(Relation::id).toList());
    // Relations come after what they depend on, so one pass finds indirect dependents too.
    for (Relation relation : catalog.userRelations()) {
      Optional<RelationId> input =
          relation.dependencies().stream().filter(doomed::contains).findFirst();
      if (input.isPresent()
          && doomed.add(relation.id())
          && !cascade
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

  static Relation require(Catalog catalog, QualifiedName name, ObjectKind kind) {
    var _ = catalog.access().schema(name.schema());
    Relation relation =
        catalog
            .holderOf(name)
            .orElseThrow(() ->
                new SqlException(
                    switch (kind) {
                      case INDEX -> SqlState.UNDEFINED_OBJECT;
                      case FUNCTION -> SqlState.UNDEFINED_FUNCTION;
                      default -> SqlState.UNDEFINED_TABLE;
                    },
                    "%s \"%s\" does not exist".formatted(kind.noun(), name)));
    if (relation.id().value() < Catalog.FIRST_USER_ID) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "\"%s\" is a system table".formatted(name));
    }
    kind.require(relation);
    return relation;
  }
}
