package io.tidemark.plan.rights;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** Who holds some {@link Grants}. */
public sealed interface Grantee extends Comparable<Grantee> {

  /** All users, later ones too. */
  record Everybody() implements Grantee {}

  /** One user. */
  record Named(String user) implements Grantee {}

  /**
   * A user from whom a REVOKE has taken {@link User#READ_ALL}. These grants stand in for the rest
   * of it, until that role is granted or revoked. Statements cannot name this grantee.
   */
  record InPlaceOfRole(String user) implements Grantee {}

  /** Returns the name of the user, which is empty for everybody. */
  default String user() {
    return "";
  }

  /** No user's name is empty, or has a NUL. */
  @JsonValue
  default String stored() {
    return switch (this) {
      case Everybody _, Named _ -> user();
      case InPlaceOfRole _ -> '\0' + user();
    };
  }

  @JsonCreator
  static Grantee fromStored(String text) {
    if (text.isEmpty()) {
      return new Everybody();
    }
    return text.charAt(0) == '\0' ? new InPlaceOfRole(text.substring(1)) : new Named(text);
  }

  @Override
  default int compareTo(Grantee other) {
    int byKind = Boolean.compare(other instanceof InPlaceOfRole, this instanceof InPlaceOfRole);
    return byKind != 0 ? byKind : user().compareTo(other.user());
  }
}
