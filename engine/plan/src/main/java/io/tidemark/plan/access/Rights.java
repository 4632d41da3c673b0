package io.tidemark.plan.access;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Roles;
import io.tidemark.plan.rights.Schema;
import io.tidemark.plan.rights.User;
import java.util.Set;

/** What one role holds in one catalog, by itself, through its groups and through PUBLIC. */
public record Rights(Permissions in, String role, boolean isAdministrator, Roles.Held held) {
  /** Returns those of a role, which for an unknown one are PUBLIC's. */
  public static Rights of(Permissions in, String role) {
    User user = in.roles().find(role);
    return new Rights(
        in,
        role,
        user == null ? role.equals(User.BUILT_IN) : user.administrator(),
        in.roles().heldBy(role));
  }

  public static Rights of(Catalog catalog, String role) {
    return of(Permissions.of(catalog), role);
  }

  /** Returns the same role's rights at another time, and not those of a namesake. */
  Rights at(Permissions then) {
    User now = in.roles().find(role);
    User earlier = then.roles().find(role);
    return of(
        then, now != null && earlier != null && now.id() != earlier.id() ? Acl.EVERYBODY : role);
  }

  public boolean has(BuiltInRole power) {
    return isAdministrator || held.powers().contains(power);
  }

  /**
   * Returns whether it has all that another role has, and so counts as the owner of its objects.
   */
  public boolean actsAs(String other) {
    return isAdministrator || held.roles().contains(other);
  }

  /** Returns whether it could become another role with SET ROLE. */
  public boolean isMemberOf(String other) {
    return actsAs(other) || in.roles().groupsOf(role).contains(other);
  }

  public boolean owns(Relation relation) {
    return actsAs(relation.header().owner().name());
  }

  /** Returns whether it has a privilege on all relations, whatever their lists say. */
  boolean hasOnAll(Privilege privilege) {
    return switch (privilege) {
      case SELECT -> has(BuiltInRole.PG_READ_ALL_DATA);
      case INSERT, UPDATE, DELETE -> has(BuiltInRole.PG_WRITE_ALL_DATA);
      case TRUNCATE, REFERENCES, TRIGGER, USAGE, CREATE, TEMPORARY, CONNECT -> isAdministrator;
    };
  }

  public boolean has(Privilege privilege, Relation relation) {
    if (hasOnAll(privilege)) {
      return true;
    }
    Acl listed = in.access().relations().get(relation.id());
    return (listed == null ? owns(relation) : listed.allows(held.roles(), privilege))
        || (privilege == Privilege.SELECT && readsWithoutList(relation));
  }

  private boolean readsWithoutList(Relation relation) {
    for (String name : in.grants().byGrantee().isEmpty() ? Set.<String>of() : held.roles()) {
      if (in.grants()
          .has(name.isEmpty() ? Grants.PUBLIC : new Grantee.Named(name), relation.id())) {
        return true;
      }
    }
    return relation.id().value() < Catalog.FIRST_USER_ID
        && CatalogSchema.find(relation.id()).isPresent();
  }

  /** Returns false if there is no such schema. */
  public boolean hasOnSchema(Privilege privilege, String name) {
    Schema schema = in.access().schemas().get(name);
    return schema != null
        && (isAdministrator
            || (schema.granted() == null
                ? actsAs(schema.owner())
                : schema.acl().allows(held.roles(), privilege))
            || (privilege == Privilege.USAGE
                && (has(BuiltInRole.PG_READ_ALL_DATA) || has(BuiltInRole.PG_WRITE_ALL_DATA))));
  }

  public boolean hasOnDatabase(Privilege privilege) {
    return isAdministrator || in.access().onDatabase().allows(held.roles(), privilege);
  }
}
