package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.User;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;

/** The user as whom a session has logged in. A later user of the same name is somebody else. */
public record Principal(String name, long id) {
  public static final Principal BUILT_IN = new Principal(User.BUILT_IN, 0);

  public static Principal of(User user) {
    return new Principal(user.name(), user.id());
  }

  public boolean isBuiltIn() {
    return name.equals(User.BUILT_IN);
  }

  /**
   * Returns the user as a catalog has it, which is never the built-in one.
   *
   * @throws SqlException if it has been dropped
   */
  public User in(Catalog catalog) {
    return catalog
        .user(name)
        .filter(user -> user.id() == id)
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"%s\" was dropped".formatted(name)));
  }

  public boolean isAdministratorIn(Catalog catalog) {
    return catalog.user(name).filter(user -> user.id() == id && user.administrator()).isPresent();
  }

  /** Fails unless a catalog lets the user commit some DDL, and perhaps writes. */
  public void requireMayCommit(Catalog catalog, List<Statement.Ddl> statements, boolean writes) {
    if (!isBuiltIn()
        && !in(catalog).administrator()
        && (writes || !statements.stream().allMatch(this::changesOwnPassword))) {
      throw mayOnlyRead();
    }
  }

  /** That is all the DDL which others than administrators may run. */
  public boolean changesOwnPassword(Statement.Ddl ddl) {
    return ddl instanceof Statement.ChangeUser change
        && change.verb() == Statement.ChangeUser.Verb.ALTER
        && change.name().equals(name)
        && change.administrator() == null;
  }

  public SqlException mayOnlyRead() {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied: role \"%s\" may only read".formatted(name));
  }
}
