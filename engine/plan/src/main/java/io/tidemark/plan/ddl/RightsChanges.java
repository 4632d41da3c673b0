package io.tidemark.plan.ddl;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement.ChangeRights;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.User;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.stream.Stream;

/** Applies GRANT and REVOKE to a catalog. */
final class RightsChanges {
  private RightsChanges() {}

  static Catalog apply(Catalog catalog, ChangeRights change) {
    List<RelationId> relations = relationsOf(catalog, change).map(Relation::id).toList();
    Catalog after = catalog;
    for (Grantee grantee : change.grantees()) {
      if (!grantee.user().equals(User.BUILT_IN)) {
        after = apply(after, change, grantee, relations);
      }
    }
    return after;
  }

  private static Catalog apply(
      Catalog catalog, ChangeRights change, Grantee grantee, List<RelationId> relations) {
    Grants grants = catalog.grants();
    if (grantee instanceof Grantee.Named(String name)) {
      User user =
          catalog
              .user(name)
              .orElseThrow(() ->
                  new SqlException(
                      SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name)));
      if (change.scope() == ChangeRights.Scope.EVERYTHING) {
        Catalog after = needingGrants(catalog, user, !change.grants());
        return after.withGrants(grants.without(new Grantee.InPlaceOfRole(name)));
      }
      if (!change.grants() && !user.needsGrants() && !change.names().isEmpty()) {
        // A REVOKE that left the user reading everything would be a trap. The other relations of
        // users stay readable, but not the system tables, which show events and failed rows.
        List<RelationId> all = inSchema(catalog, QualifiedName.PUBLIC).map(Relation::id).toList();
        Grants instead = grants.adding(new Grantee.InPlaceOfRole(name), all);
        return needingGrants(catalog, user, true).withGrants(instead.removing(grantee, relations));
      }
    }
    return catalog.withGrants(
        change.grants() ? grants.adding(grantee, relations) : grants.removing(grantee, relations));
  }

  /** Returns a grant for whole schemas as one for the relations that they have now. */
  static ChangeRights spelledOut(Catalog catalog, ChangeRights change) {
    if (change.scope() != ChangeRights.Scope.SCHEMAS || !change.grants()) {
      return change;
    }
    return ChangeRights.ofRelations(
        true,
        relationsOf(catalog, change).map(Relation::qualifiedName).toList(),
        change.grantees());
  }

  private static Catalog needingGrants(Catalog catalog, User user, boolean needsGrants) {
    return catalog.withUser(user.name(), user.withNeedsGrants(needsGrants));
  }

  private static Stream<Relation> relationsOf(Catalog catalog, ChangeRights change) {
    return change.scope() == ChangeRights.Scope.SCHEMAS
        ? change.names().stream().flatMap(schema -> inSchema(catalog, schema))
        : change.relations().stream().map(name -> named(catalog, name));
  }

  private static Stream<Relation> inSchema(Catalog catalog, String schema) {
    return catalog
        .relations()
        .filter(relation -> relation.qualifiedName().schema().equals(schema))
        .filter(relation ->
            !relation.building()
                && !relation.isSink()
                && ObjectKind.of(relation) != ObjectKind.INDEX);
  }

  private static Relation named(Catalog catalog, QualifiedName name) {
    Relation relation =
        catalog
            .find(name)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name)));
    if (relation.isSink()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a sink".formatted(name));
    }
    if (ObjectKind.of(relation) == ObjectKind.INDEX) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is an index".formatted(name));
    }
    return relation;
  }
}
