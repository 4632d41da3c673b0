package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.User;
import org.jspecify.annotations.Nullable;

/**
 * Who runs a statement: the name and id of the user who has logged in.
 *
 * @param setRole the role that SET ROLE has chosen. It counts only while the user is a member.
 * @param origin where and when, for the audit log. It is set once DDL is run.
 */
public record Actor(String name, long id, @Nullable String setRole, @Nullable Origin origin) {
  /** A client's address, and the time on its gateway's clock. */
  public record Origin(String client, long atMicros) {}

  public Actor(String name, long id, @Nullable String setRole) {
    this(name, id, setRole, null);
  }

  public Actor from(Origin other) {
    return new Actor(name, id, setRole, other);
  }

  public static final Actor BUILT_IN = of(Principal.BUILT_IN);

  public static Actor of(Principal user) {
    return new Actor(user.name(), user.id(), null);
  }

  public Principal user() {
    return new Principal(name, id);
  }

  /** Returns {@code current_user}. */
  public String role() {
    return setRole == null ? name : setRole;
  }

  /** Returns whether it has the rights that nobody can take away. */
  public boolean isBuiltIn() {
    return setRole == null && name.equals(User.BUILT_IN);
  }
}
