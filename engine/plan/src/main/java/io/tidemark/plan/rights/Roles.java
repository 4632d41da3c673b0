package io.tidemark.plan.rights;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's roles, with indexes that are built at first use, since every statement asks for its
 * user's memberships. Safe from any thread.
 */
public final class Roles extends AbstractList<User> implements RandomAccess {
  private static final int BUILT_IN_OID = 10;

  private static final int FIRST_OID = 14001;

  private final List<User> users;
  private volatile @Nullable Map<String, Integer> positions;
  private final Map<String, Held> inherited = new ConcurrentHashMap<>();

  /**
   * The roles whose privileges one has.
   *
   * @param roles its own name too, and {@link Acl#EVERYBODY}
   */
  public record Held(Set<String> roles, Set<BuiltInRole> powers) {
    public static final Held OF_EVERYBODY = new Held(Set.of(Acl.EVERYBODY), Set.of());
  }

  private Roles(List<User> users) {
    this.users = List.copyOf(users);
  }

  public static Roles of(List<User> users) {
    return users instanceof Roles indexed ? indexed : new Roles(users);
  }

  @Override
  public User get(int position) {
    return users.get(position);
  }

  @Override
  public int size() {
    return users.size();
  }

  public @Nullable User find(String name) {
    Integer position = index().get(name);
    return position == null ? null : users.get(position);
  }

  /** Returns an equal list that takes no memory for the roles that another one has too. */
  public Roles sharingWith(Roles other) {
    return equals(other)
        ? other
        : new Roles(
            users.stream()
                .map(own ->
                    Optional.ofNullable(other.find(own.name())).filter(own::equals).orElse(own))
                .toList());
  }

  /** Returns whether there is such a role, which may be a built-in one. */
  public boolean exists(String name) {
    return oidOf(name) != 0;
  }

  /** Fails unless there is such a role, which may be a built-in one. */
  public void require(String name) {
    if (!exists(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name));
    }
  }

  /** Returns a role's id in pg_roles, or 0. */
  public int oidOf(String name) {
    Integer position = index().get(name);
    if (position != null) {
      return FIRST_OID + position;
    }
    return name.equals(User.BUILT_IN)
        ? BUILT_IN_OID
        : BuiltInRole.named(name).map(BuiltInRole::oid).orElse(0);
  }

  /** Returns the names of all roles, the built-in ones first. */
  public List<String> names() {
    return Stream.of(
            Stream.of(User.BUILT_IN),
            Stream.of(BuiltInRole.values()).map(BuiltInRole::sqlName),
            users.stream().map(User::name))
        .flatMap(names -> names)
        .distinct()
        .toList();
  }

  public Held heldBy(String name) {
    Held known = inherited.get(name);
    if (known == null && exists(name)) {
      Set<String> roles = above(name, user -> !user.noInherit());
      Set<BuiltInRole> powers = EnumSet.noneOf(BuiltInRole.class);
      // An earlier release let a user take the name of such a role, which gives it nothing.
      roles.stream()
          .filter(role -> find(role) == null)
          .forEach(role -> BuiltInRole.named(role).ifPresent(powers::add));
      roles.add(Acl.EVERYBODY);
      known = new Held(Set.copyOf(roles), powers);
      inherited.put(name, known);
    }
    return known == null ? Held.OF_EVERYBODY : known;
  }

  /** Returns a role and all that it is a member of, directly or not, even without inheriting. */
  public Set<String> groupsOf(String name) {
    return above(name, _ -> true);
  }

  private Set<String> above(String name, Predicate<User> leadsOn) {
    Set<String> found = new HashSet<>(Set.of(name));
    Deque<String> open = new ArrayDeque<>(found);
    while (!open.isEmpty()) {
      User user = find(open.remove());
      if (user != null && leadsOn.test(user)) {
        user.groups().stream().filter(found::add).forEach(open::add);
      }
    }
    return found;
  }

  private Map<String, Integer> index() {
    Map<String, Integer> known = positions;
    if (known == null) {
      known = new HashMap<>();
      for (User user : users) {
        known.put(user.name(), known.size());
      }
      positions = known;
    }
    return known;
  }
}
