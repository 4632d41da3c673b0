package io.tidemark.plan.catalog;

import org.jspecify.annotations.Nullable;
import io.tidemark.plan.rights.User;
/**
 * Who runs a statement: the name and id of the user who has logged in.
 *
 * @param setRole the role that SET ROLE has chosen. It counts only while the user is a member.
 */
public record Actor(String name, long id, @Nullable String setRole) {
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
