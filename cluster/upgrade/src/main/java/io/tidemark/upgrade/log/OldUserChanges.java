package io.tidemark.upgrade.log;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.AccessChange.ChangeUser.Verb;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.User;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** Applies the statements about users to a catalog. */
final class OldUserChanges {
  private OldUserChanges() {}

  static Catalog apply(Catalog catalog, AccessChange.ChangeUser change) {
    String name = change.name();
    if (name.equals(User.BUILT_IN)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "role \"%s\" is built in; its password lies in the nodes' credentials".formatted(name));
    }
    boolean exists = catalog.user(name).isPresent();
    if (change.verb() == Verb.CREATE && exists) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
    }
    if (change.verb() != Verb.CREATE && !exists) {
      if (change.ifExists()) {
        return catalog;
      }
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name));
    }
    if (change.verb() == Verb.DROP) {
      Catalog after = catalog.withUser(name, null);
      // Later records count on the version, which release 0.1.0 raised only once.
      return change.needsGrants() == null
          ? after
          : after.withGrants(catalog.grants().without(new Grantee.Named(name)));
    }
    User old =
        catalog
            .user(name)
            .orElse(
                new User(
                    name,
                    false,
                    null,
                    requireNonNullElse(change.needsGrants(), false),
                    change.id()));
    return catalog.withUser(
        name,
        new User(
            name,
            requireNonNullElse(change.administrator(), old.administrator()),
            change.password() == null ? old.password() : change.password(),
            old.needsGrants(),
            old.id()));
  }
}
