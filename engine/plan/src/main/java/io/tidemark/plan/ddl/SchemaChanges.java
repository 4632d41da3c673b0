package io.tidemark.plan.ddl;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.DefaultRights;
import io.tidemark.plan.rights.Schema;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies CREATE, ALTER and DROP SCHEMA. */
final class SchemaChanges {
  private SchemaChanges() {}

  static Catalog apply(Catalog catalog, AccessChange.CreateSchema create) {
    Access access = catalog.access();
    String owner = Principal.ownerNamed(create.owner(), catalog.roles()).name();
    if (create.ifNotExists() && access.schemas().containsKey(create.name())) {
      return catalog;
    }
    requireFree(access, create.name());
    Acl acl = access.firstAcl(owner, "", catalog.roles()).orElse(null);
    return catalog.withAccess(
        access.withSchema(create.name(), new Schema(access.nextSchemaOid(), owner, acl)));
  }

  static Catalog apply(Catalog catalog, AccessChange.AlterSchema alter) {
    Access access = catalog.access();
    Schema schema = changeable(access, alter.name());
    String newName = alter.newName();
    if (newName == null) {
      Principal heir = Principal.ownerNamed(requireNonNull(alter.owner()), catalog.roles());
      return catalog.withAccess(access.withSchema(alter.name(), schema.ownedBy(heir.name())));
    }
    requireFree(access, newName);
    List<DefaultRights> rules =
        access.defaults().stream()
            .map(rule ->
                rule.schema().equals(alter.name())
                    ? new DefaultRights(rule.owner(), newName, false, rule.acl())
                    : rule)
            .toList();
    Catalog after =
        catalog.withAccess(
            access.withSchema(newName, schema).withSchema(alter.name(), null).withDefaults(rules));
    return moving(after, contentsOf(catalog, List.of(alter.name())), newName);
  }

  static Catalog apply(Catalog catalog, AccessChange.DropSchemas drop) {
    List<String> names =
        drop.names().stream()
            .filter(name -> !drop.ifExists() || catalog.access().schemas().containsKey(name))
            .toList();
    names.forEach(name -> changeable(catalog.access(), name));
    List<Relation> contents = contentsOf(catalog, names);
    if (!contents.isEmpty() && !drop.cascade()) {
      Relation first = contents.getFirst();
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop schema %s because %s %s is in it; use CASCADE to drop that too"
              .formatted(
                  first.qualifiedName().schema(),
                  ObjectKind.of(first).noun(),
                  first.qualifiedName().name()));
    }
    Catalog after = Targets.dropping(catalog, contents, true);
    Access access = after.access();
    for (String name : names) {
      access = access.withSchema(name, null);
    }
    return names.isEmpty()
        ? catalog
        : after.withAccess(
            access.withDefaults(
                access.defaults().stream()
                    .filter(rule -> !names.contains(rule.schema()))
                    .toList()));
  }

  /** Puts relations into another schema, under the same names. */
  static Catalog moving(Catalog catalog, List<Relation> relations, String schema) {
    Targets.requireSettled(catalog, relations);
    Map<RelationId, Relation> moved = new HashMap<>();
    for (Relation relation : relations) {
      Relation next = relation.renamed(new QualifiedName(schema, relation.qualifiedName().name()));
      requirePlaceFor(catalog, next);
      moved.put(next.id(), next);
    }
    return catalog.rewriting(each -> moved.getOrDefault(each.id(), each)).next().build();
  }

  /** Fails unless a relation's schema takes it under its name. */
  static void requirePlaceFor(Catalog catalog, Relation relation) {
    QualifiedName name = relation.qualifiedName();
    var _ = changeable(catalog.access(), name.schema());
    if (catalog.holderOf(name).isPresent()) {
      throw relation instanceof Relation.SqlFunction
          ? new SqlException(
              SqlState.DUPLICATE_FUNCTION, "function %s already exists".formatted(name))
          : new SqlException(
              SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name));
    }
  }

  private static List<Relation> contentsOf(Catalog catalog, List<String> schemas) {
    return catalog.userRelations().stream()
        .filter(each -> schemas.contains(each.qualifiedName().schema()))
        .toList();
  }

  private static Schema changeable(Access access, String name) {
    if (QualifiedName.isSystemSchema(name)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: %s is a system schema".formatted(name));
    }
    return access.schema(name);
  }

  private static void requireFree(Access access, String name) {
    if (name.startsWith("pg_") || QualifiedName.fromJoined(name).isInSystemSchema()) {
      throw new SqlException(
          SqlState.RESERVED_NAME, "unacceptable schema name \"%s\"".formatted(name));
    }
    if (access.schemas().containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(name));
    }
  }
}
