package io.tidemark.plan.ddl;

import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.DefaultRights;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Schema;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Applies OWNER TO, REASSIGN OWNED and DROP OWNED. An index always has its table's owner. */
final class OwnerChanges {
  private OwnerChanges() {}

  static Catalog apply(Catalog catalog, AccessChange.ChangeOwner change) {
    if (change.ifExists() && catalog.holderOf(change.name()).isEmpty()) {
      return catalog;
    }
    Relation relation = Targets.requireToAlter(catalog, change.name(), change.kind());
    Principal heir = Principal.ownerNamed(change.owner(), catalog.roles());
    return ObjectKind.of(relation) == ObjectKind.INDEX
        ? catalog
        : giving(catalog, Targets.withIndexes(catalog, relation), heir);
  }

  static Catalog apply(Catalog catalog, AccessChange.ReassignOwned change) {
    change.owners().forEach(owner -> requireNotBuiltIn(catalog, owner));
    Principal heir = Principal.ownerNamed(change.heir(), catalog.roles());
    Catalog after = giving(catalog, ownedBy(catalog, change.owners()), heir);
    Access access = after.access();
    for (String name : schemasOf(catalog, change.owners())) {
      access = access.withSchema(name, access.schema(name).ownedBy(heir.name()));
    }
    return after.withAccess(access);
  }

  static Catalog apply(Catalog catalog, AccessChange.DropOwned drop) {
    drop.roles().forEach(owner -> requireNotBuiltIn(catalog, owner));
    Catalog after = Targets.dropping(catalog, ownedBy(catalog, drop.roles()), drop.cascade());
    after =
        SchemaChanges.apply(
            after,
            new AccessChange.DropSchemas(schemasOf(catalog, drop.roles()), false, drop.cascade()));
    Access access = after.access();
    for (DefaultRights rule : access.defaults()) {
      access = drop.roles().contains(rule.owner()) ? access.ruling(rule.reset()) : access;
    }
    after = after.withAccess(access);
    for (String role : drop.revokes() ? drop.roles() : List.<String>of()) {
      after = withoutPrivileges(after, role);
    }
    return after;
  }

  private static Catalog withoutPrivileges(Catalog catalog, String role) {
    Catalog after =
        RightsChanges.revoking(catalog, role, catalog.relations().toList(), Privilege.ON_RELATIONS);
    Access access = after.access();
    for (Map.Entry<String, Schema> each : access.schemas().entrySet()) {
      Schema schema = each.getValue();
      if (schema.acl().mentions(role)) {
        access = access.withSchema(each.getKey(), schema.withGranted(schema.acl().without(role)));
      }
    }
    for (DefaultRights rule : access.defaults()) {
      access = access.ruling(rule.with(rule.acl().without(role)));
    }
    return after.withAccess(
        access.database() == null
            ? access
            : access.withDatabase(access.onDatabase().without(role)));
  }

  /** Describes all that keeps a role from being dropped. */
  static Stream<String> tiesOf(Catalog catalog, String role) {
    Access access = catalog.access();
    Permissions all = Permissions.of(catalog);
    Grantee reader = new Grantee.Named(role);
    return Stream.of(
            ownedBy(catalog, List.of(role)).stream().map(each -> "it owns " + each.name()),
            schemasOf(catalog, List.of(role)).stream().map(name -> "it owns schema " + name),
            catalog
                .relations()
                .filter(each ->
                    all.ownAclOf(each).mentions(role) || all.grants().has(reader, each.id()))
                .map(each -> "it has privileges on " + each.name()),
            access.schemas().keySet().stream()
                .filter(name -> access.schema(name).acl().mentions(role))
                .map(name -> "it has privileges on schema " + name),
            Stream.of("it has privileges on the database")
                .filter(_ -> access.onDatabase().mentions(role)),
            access.defaults().stream()
                .filter(rule -> rule.owner().equals(role) || rule.acl().mentions(role))
                .map(_ -> "default privileges name it"))
        .flatMap(ties -> ties);
  }

  /** Gives a role's relations in the schema public to the built-in user. No build holds that up. */
  static Catalog takingPublicFrom(Catalog catalog, String role) {
    return passing(
        catalog,
        ownedBy(catalog, List.of(role)).stream()
            .filter(each -> each.qualifiedName().isInPublic())
            .toList(),
        Principal.BUILT_IN);
  }

  private static Catalog giving(Catalog catalog, List<Relation> relations, Principal heir) {
    Targets.requireSettled(catalog, relations);
    return passing(catalog, relations, heir);
  }

  private static Catalog passing(Catalog catalog, List<Relation> relations, Principal heir) {
    Map<RelationId, Acl> lists = new HashMap<>();
    Set<RelationId> given = new HashSet<>();
    for (Relation relation : relations) {
      given.add(relation.id());
      Acl acl = catalog.access().relations().get(relation.id());
      if (acl != null) {
        lists.put(relation.id(), acl.passedOn(relation.header().owner().name(), heir.name()));
      }
    }
    return catalog
        .rewriting(
            each -> given.contains(each.id()) ? each.under(each.header().withOwner(heir)) : each)
        .withAccess(catalog.access().listing(lists));
  }

  private static void requireNotBuiltIn(Catalog catalog, String role) {
    catalog.roles().require(role);
    if (catalog.user(role).isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "the system needs what role %s owns".formatted(role));
    }
  }

  private static List<Relation> ownedBy(Catalog catalog, List<String> roles) {
    return catalog.userRelations().stream()
        .filter(each -> roles.contains(each.header().owner().name()))
        .toList();
  }

  private static List<String> schemasOf(Catalog catalog, List<String> roles) {
    Access access = catalog.access();
    return access.schemas().keySet().stream()
        .filter(name -> roles.contains(access.schema(name).owner()))
        .toList();
  }
}
