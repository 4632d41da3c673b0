package io.tidemark.plan.rights;

import io.tidemark.types.Bulky;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Who holds which privileges on one object, in the order of their first grants. The owner is listed
 * like anybody else, and counts as the grantor of all.
 *
 * @param letters each role's privileges, as PostgreSQL writes them.
 */
public record Acl(Map<String, String> letters) implements Bulky {
  /** The name under which PUBLIC is listed. */
  public static final String EVERYBODY = "";

  public static final Acl NONE = new Acl(Map.of());

  /** One role's privileges. */
  public record Holder(String role, List<Privilege> privileges) {}

  public Acl {
    letters = HolderMap.of(letters);
  }

  public static Acl of(String role, Collection<Privilege> privileges) {
    return NONE.changing(true, role, privileges);
  }

  public List<Holder> holders() {
    return letters.entrySet().stream()
        .map(each ->
            new Holder(
                each.getKey(),
                Stream.of(Privilege.values()).filter(any -> any.isIn(each.getValue())).toList()))
        .toList();
  }

  /** It takes no longer if thousands are listed. */
  public boolean allows(Set<String> roles, Privilege privilege) {
    for (String role : roles) {
      if (privilege.isIn(letters.getOrDefault(role, ""))) {
        return true;
      }
    }
    return false;
  }

  public boolean mentions(String role) {
    return letters.containsKey(role);
  }

  /** Returns the list after a GRANT, or else a REVOKE. */
  public Acl changing(boolean grants, String role, Collection<Privilege> privileges) {
    return changing(grants, List.of(role), privileges);
  }

  public Acl changing(boolean grants, List<String> roles, Collection<Privilege> privileges) {
    return changing(
        grants, roles.stream().map(role -> new Holder(role, List.copyOf(privileges))).toList());
  }

  private Acl changing(boolean grants, List<Holder> changes) {
    Map<String, String> changed = new LinkedHashMap<>();
    for (Holder change : changes) {
      String held = changed.getOrDefault(change.role, letters.getOrDefault(change.role, ""));
      String next =
          Privilege.lettersOf(each -> change.privileges.contains(each) ? grants : each.isIn(held));
      if (!next.equals(held)) {
        changed.put(change.role, next);
      }
    }
    return new Acl(HolderMap.of(letters).with(changed));
  }

  public Acl without(String role) {
    return changing(false, role, List.of(Privilege.values()));
  }

  public Acl plus(Acl other) {
    return changing(true, other.holders());
  }

  /** Returns the list in which a new owner has what the old one had. */
  public Acl passedOn(String from, String to) {
    return NONE.changing(
        true,
        holders().stream()
            .map(each -> each.role.equals(from) ? new Holder(to, each.privileges) : each)
            .toList());
  }

  /** Returns the list in the order in which its roles were created. */
  public Acl sortedBy(Roles roles) {
    return NONE.changing(
        true,
        holders().stream()
            .sorted(Comparator.comparingInt(each -> roles.oidOf(each.role)))
            .toList());
  }

  /** Returns its items as PostgreSQL writes them, such as {@code ann=r/bob}. */
  public List<String> shown(String owner) {
    return letters.entrySet().stream()
        .map(each -> quoted(each.getKey()) + "=" + each.getValue() + "/" + quoted(owner))
        .toList();
  }

  public static String quoted(String role) {
    return role.matches("\\w*") ? role : '"' + role.replace("\"", "\"\"") + '"';
  }
}
