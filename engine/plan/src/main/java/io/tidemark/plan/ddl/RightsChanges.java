package io.tidemark.plan.ddl;

import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.DefaultRights;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Schema;
import io.tidemark.plan.rights.User;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies GRANT, REVOKE and ALTER DEFAULT PRIVILEGES to a catalog. */
public final class RightsChanges {
  private RightsChanges() {}

  static Catalog apply(Catalog catalog, AccessChange.ChangeRights change) {
    Access access = catalog.access();
    UnaryOperator<Acl> edit =
        edit(catalog, change.grants(), change.grantees(), change.privileges());
    return switch (change.scope()) {
      case RELATIONS, SCHEMAS -> onRelations(catalog, change, edit);
      case EVERYTHING ->
          UserChanges.apply(
              catalog,
              new AccessChange.ChangeMembers(
                  change.grants(), List.of(User.READ_ALL), change.roles()));
      case DATABASE -> catalog.withAccess(access.withDatabase(edit.apply(access.onDatabase())));
      case SCHEMAS_THEMSELVES -> {
        for (String name : change.names()) {
          Schema schema = access.schema(name);
          Acl acl = edit.apply(schema.acl());
          if (QualifiedName.isSystemSchema(name)
              && (!change.grants() || change.privileges().contains(Privilege.CREATE))) {
            throw SqlException.unsupported("changing who may use the system schema " + name);
          }
          access = access.withSchema(name, schema.withGranted(acl));
        }
        yield catalog.withAccess(access);
      }
    };
  }

  private static UnaryOperator<Acl> edit(
      Catalog catalog, boolean grants, List<Grantee> grantees, List<Privilege> privileges) {
    grantees.stream()
        .filter(each -> !each.equals(Grants.PUBLIC))
        .forEach(each -> catalog.roles().require(each.user()));
    List<String> roles = grantees.stream().map(Grantee::user).toList();
    return acl -> acl.changing(grants, roles, privileges);
  }

  private static Catalog onRelations(
      Catalog catalog, AccessChange.ChangeRights change, UnaryOperator<Acl> edit) {
    List<Relation> relations = relationsOf(catalog, change);
    Permissions before = Permissions.of(catalog);
    Map<RelationId, Acl> lists = new HashMap<>();
    relations.forEach(each -> lists.put(each.id(), edit.apply(before.ownAclOf(each))));
    Catalog after = catalog.withAccess(catalog.access().listing(lists));
    if (!change.grants()
        && change.privileges().contains(Privilege.SELECT)
        && !change.names().isEmpty()) {
      for (Grantee grantee : change.grantees()) {
        after = change.sparesReaders() ? after : withoutReadingAll(after, grantee.user());
        after = after.withGrants(after.grants().removing(grantee, lists.keySet()));
      }
    }
    return after;
  }

  /**
   * An administrator's REVOKE that left the user reading everything would be a trap. The other
   * relations of users stay readable, but not the system tables, which show events and failed rows.
   */
  private static Catalog withoutReadingAll(Catalog catalog, String name) {
    if (catalog.user(name).map(User::needsGrants).orElse(true)) {
      return catalog;
    }
    List<RelationId> all = inSchema(catalog, QualifiedName.PUBLIC).map(Relation::id).toList();
    return UserChanges.updating(catalog, name, user -> user.withNeedsGrants(true))
        .withGrants(catalog.grants().adding(new Grantee.InPlaceOfRole(name), all));
  }

  /** Takes from a role what it has been granted on some relations. */
  static Catalog revoking(
      Catalog catalog, String role, List<Relation> relations, List<Privilege> privileges) {
    Map<RelationId, Acl> lists = new HashMap<>();
    for (Relation relation : relations) {
      Acl acl = catalog.access().relations().get(relation.id());
      if (acl != null && acl.mentions(role)) {
        lists.put(relation.id(), acl.changing(false, role, privileges));
      }
    }
    return catalog
        .next()
        .access(catalog.access().listing(lists))
        .grants(
            catalog
                .grants()
                .removing(
                    new Grantee.Named(role),
                    relations.stream().map(Relation::id).collect(Collectors.toSet())))
        .build();
  }

  static Catalog apply(Catalog catalog, AccessChange.ChangeDefaults change) {
    UnaryOperator<Acl> edit =
        edit(catalog, change.grants(), change.grantees(), change.privileges());
    change.owners().forEach(catalog.roles()::require);
    change.schemas().forEach(catalog.access()::schema);
    Access access = catalog.access();
    for (String owner : change.owners()) {
      for (String schema : change.schemas().isEmpty() ? List.of("") : change.schemas()) {
        DefaultRights rule = access.defaultsFor(owner, schema, change.ofSchemas());
        access = access.ruling(rule.with(edit.apply(rule.acl()).sortedBy(catalog.roles())));
      }
    }
    return catalog.withAccess(access);
  }

  /** Gives a new relation the privileges that its owner has set as the default. */
  static Catalog withDefaults(Catalog catalog, Relation added) {
    return catalog
        .access()
        .firstAcl(added.header().owner().name(), added.qualifiedName().schema(), catalog.roles())
        .filter(_ -> takesPrivileges(added))
        .map(acl -> catalog.withAccess(catalog.access().listing(Map.of(added.id(), acl))))
        .orElse(catalog);
  }

  /** Returns a grant for whole schemas as one for the relations that they have now. */
  static AccessChange.ChangeRights spelledOut(Catalog catalog, AccessChange.ChangeRights change) {
    return change.scope() != AccessChange.ChangeRights.Scope.SCHEMAS || !change.grants()
        ? change
        : change.on(relationsOf(catalog, change).stream().map(Relation::qualifiedName).toList());
  }

  /** Returns the relations that a statement names, one by one or by their schemas. */
  public static List<Relation> relationsOf(Catalog catalog, AccessChange.ChangeRights change) {
    return change.scope() == AccessChange.ChangeRights.Scope.SCHEMAS
        ? change.names().stream().flatMap(schema -> inSchema(catalog, schema)).toList()
        : change.relations().stream().map(name -> named(catalog, name)).toList();
  }

  private static Stream<Relation> inSchema(Catalog catalog, String schema) {
    return catalog
        .relations()
        .filter(relation -> relation.qualifiedName().schema().equals(schema))
        .filter(relation -> !relation.building() && takesPrivileges(relation));
  }

  private static boolean takesPrivileges(Relation relation) {
    return switch (ObjectKind.of(relation)) {
      case SOURCE, TABLE, MATERIALIZED_VIEW, VIEW -> true;
      case INDEX, SINK, FUNCTION -> false;
    };
  }

  private static Relation named(Catalog catalog, QualifiedName name) {
    Relation relation =
        catalog
            .find(name)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name)));
    if (!takesPrivileges(relation)) {
      ObjectKind kind = ObjectKind.of(relation);
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is %s %s".formatted(name, kind == ObjectKind.INDEX ? "an" : "a", kind.noun()));
    }
    return relation;
  }
}
