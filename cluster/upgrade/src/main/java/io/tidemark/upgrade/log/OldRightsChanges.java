package io.tidemark.upgrade.log;

import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.plan.catalog.AccessChange.ChangeRights;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.User;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Applies GRANT and REVOKE to a catalog. */
final class OldRightsChanges {
  private static final Set<Integer> SYSTEM_IDS_OF_0_3 =
      Set.of(1, 2, 3, 4, 5, 20, 21, 22, 23, 30, 40, 41, 42, 43, 50, 51, 60, 71);

  private OldRightsChanges() {}

  static Catalog apply(Catalog catalog, ChangeRights change, LogFormat rules) {
    List<RelationId> relations = relationsOf(catalog, change).map(Relation::id).toList();
    Catalog after = catalog;
    for (Grantee grantee : change.grantees()) {
      if (!grantee.user().equals(User.BUILT_IN)) {
        after = apply(after, change, grantee, relations, rules);
      }
    }
    return after;
  }

  private static Catalog apply(
      Catalog catalog,
      ChangeRights change,
      Grantee grantee,
      List<RelationId> relations,
      LogFormat rules) {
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
        return rules == LogFormat.REQUESTS_OF_0_2
            ? after
            : after.withGrants(grants.without(new Grantee.InPlaceOfRole(name)));
      }
      if (!change.grants() && !user.needsGrants() && !change.names().isEmpty()) {
        // A REVOKE that left the user reading everything would be a trap. The other relations of
        // users stay readable, but not the system tables, which show events and failed rows.
        List<RelationId> all = inSchema(catalog, "public").map(Relation::id).toList();
        Grants instead =
            rules == LogFormat.REQUESTS_OF_0_2
                ? grants.adding(grantee, all)
                : grants.adding(new Grantee.InPlaceOfRole(name), all);
        return needingGrants(catalog, user, true).withGrants(instead.removing(grantee, relations));
      }
    }
    return catalog.withGrants(
        change.grants() ? grants.adding(grantee, relations) : grants.removing(grantee, relations));
  }

  private static Catalog needingGrants(Catalog catalog, User user, boolean needsGrants) {
    return catalog.withUser(
        user.name(),
        new User(user.name(), user.administrator(), user.password(), needsGrants, user.id()));
  }

  private static Stream<Relation> relationsOf(Catalog catalog, ChangeRights change) {
    return change.names().stream()
        .flatMap(name ->
            change.scope() == ChangeRights.Scope.SCHEMAS
                ? inSchema(catalog, name)
                : Stream.of(named(catalog, name)));
  }

  private static Stream<Relation> inSchema(Catalog catalog, String schema) {
    return (schema.equals("public") ? catalog.userRelations() : SystemRelations.ALL)
        .stream()
            .filter(OldRightsChanges::existedThen)
            .filter(
                relation -> !relation.building() && ObjectKind.of(relation) != ObjectKind.INDEX);
  }

  /** A logged request must not reach the system tables that later releases have added. */
  private static boolean existedThen(Relation relation) {
    return !SystemRelations.ALL.contains(relation)
        || SYSTEM_IDS_OF_0_3.contains(relation.id().value());
  }

  private static Relation named(Catalog catalog, String name) {
    Relation relation =
        OldCatalogChanges.published(catalog, name)
            .filter(OldRightsChanges::existedThen)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name)));
    if (ObjectKind.of(relation) == ObjectKind.INDEX) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is an index".formatted(name));
    }
    return relation;
  }
}
