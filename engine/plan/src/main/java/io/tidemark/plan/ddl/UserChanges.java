package io.tidemark.plan.ddl;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Statement.ChangeUser.Verb;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.User;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** Applies the statements about users to a catalog. */
final class UserChanges {
  private UserChanges() {}

  static Catalog apply(Catalog catalog, Statement.ChangeUser change) {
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
      return catalog
          .withUser(name, null)
          .withGrants(catalog.grants().without(new Grantee.Named(name)));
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
        old.withAdministrator(requireNonNullElse(change.administrator(), old.administrator()))
            .withPassword(change.password() == null ? old.password() : change.password()));
  }
}
