package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.Roles;
import io.tidemark.plan.rights.User;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Optional;

/**
 * A role, as a session's user or a relation's owner. A later role of the same name is somebody
 * else.
 */
public record Principal(String name, long id) {
  public static final Principal BUILT_IN = new Principal(User.BUILT_IN, 0);

  public static Principal of(User user) {
    return new Principal(user.name(), user.id());
  }

  public boolean isBuiltIn() {
    return name.equals(User.BUILT_IN);
  }

  /**
   * Returns the user as a catalog's roles have it, which is never the built-in one.
   *
   * @throws SqlException if it has been dropped
   */
  public User in(Roles roles) {
    User user = roles.find(name);
    if (user == null || user.id() != id) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "role \"%s\" was dropped".formatted(name));
    }
    return user;
  }

  public boolean isAdministratorIn(Roles roles) {
    return Optional.ofNullable(roles.find(name))
        .filter(user -> user.id() == id && user.administrator())
        .isPresent();
  }

  /** Returns the role of a name, which is to own something. */
  public static Principal ownerNamed(String name, Roles roles) {
    roles.require(name);
    return name.equals(User.BUILT_IN)
        ? BUILT_IN
        : Optional.ofNullable(roles.find(name))
            .map(Principal::of)
            .orElseThrow(() -> SqlException.unsupported("an object that " + name + " owns"));
  }
}
