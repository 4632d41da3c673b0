package io.tidemark.plan.rights;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A role: somebody who may connect, or a group of such.
 *
 * @param password null if none has been set, so that no gateway which asks for one lets the user in
 * @param needsGrants false for a user who reads all relations, as those of release 0.1.0 do
 * @param id tells the user from earlier and later ones of the same name. Releases up to 0.2.0 gave
 *     all users 0.
 * @param memberOf the roles that it has been granted, but for {@link #READ_ALL}
 * @param searchPath what its sessions start with, unless that is the default
 */
@RecordBuilder
public record User(
    String name,
    boolean administrator,
    @Nullable Password password,
    boolean needsGrants,
    long id,
    boolean noLogin,
    boolean noInherit,
    List<String> memberOf,
    @Nullable String searchPath)
    implements UserBuilder.With {
  /** The administrator that every cluster has. It is not in the catalog. */
  public static final String BUILT_IN = "tidemark";

  /** The role of PostgreSQL's that stands for the right to read all relations. */
  public static final String READ_ALL = "pg_read_all_data";

  /** Makes one who may log in, and is in no group. */
  public User(
      String name,
      boolean administrator,
      @Nullable Password password,
      boolean needsGrants,
      long id) {
    this(name, administrator, password, needsGrants, id, false, false, List.of(), null);
  }

  /** Returns the roles that it is directly a member of. */
  public List<String> groups() {
    return needsGrants ? memberOf : Stream.concat(memberOf.stream(), Stream.of(READ_ALL)).toList();
  }

  /** Returns it as a member of a role, or as none. */
  public User in(String role, boolean isMember) {
    if (role.equals(READ_ALL)) {
      return withNeedsGrants(!isMember);
    }
    Stream<String> others = memberOf.stream().filter(each -> !each.equals(role));
    return withMemberOf(
        Stream.concat(others, Stream.of(role).filter(_ -> isMember)).sorted().toList());
  }
}
