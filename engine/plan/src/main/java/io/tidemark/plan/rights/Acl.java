package io.tidemark.plan.rights;

import java.util.Set;
import java.util.stream.Stream;
import java.util.List;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
/**
 * Who holds which privileges on one object, in the order of their first grants. The owner is listed
 * like anybody else, and counts as the grantor of all.
 */
public record Acl(List<Holder> holders) {
  /** The name under which PUBLIC is listed. */
  public static final String EVERYBODY = "";

  public static final Acl NONE = new Acl(List.of());

  /** One role's privileges, as PostgreSQL's letters. */
  public record Holder(String role, String letters) {
    public List<Privilege> privileges() {
      return Stream.of(Privilege.values()).filter(each -> each.isIn(letters)).toList();
    }
  }

  public static Acl of(String role, Collection<Privilege> privileges) {
    return NONE.changing(true, role, privileges);
  }

  public boolean allows(Set<String> roles, Privilege privilege) {
    for (Holder holder : holders) {
      if (privilege.isIn(holder.letters) && roles.contains(holder.role)) {
        return true;
      }
    }
    return false;
  }

  public boolean mentions(String role) {
    return holders.stream().anyMatch(holder -> holder.role.equals(role));
  }

  /** Returns the list after a GRANT, or else a REVOKE. */
  public Acl changing(boolean grants, String role, Collection<Privilege> privileges) {
    Map<String, String> all = new LinkedHashMap<>();
    holders.forEach(holder -> all.put(holder.role, holder.letters));
    String held = all.getOrDefault(role, "");
    all.put(role, Privilege.lettersOf(each -> privileges.contains(each) ? grants : each.isIn(held)));
    all.values().removeIf(String::isEmpty);
    return new Acl(all.entrySet().stream().map(each -> new Holder(each.getKey(), each.getValue())).toList());
  }

  public Acl without(String role) {
    return changing(false, role, List.of(Privilege.values()));
  }

  public Acl plus(Acl other) {
    Acl sum = this;
    for (Holder holder : other.holders) {
      sum = sum.changing(true, holder.role, holder.privileges());
    }
    return sum;
  }

  /** Returns the list in which a new owner has what the old one had. */
  public Acl passedOn(String from, String to) {
    return NONE.plus(new Acl(holders.stream().map(each -> each.role.equals(from) ? new Holder(to, each.letters) : each).toList()));
  }

  /** Returns the list in the order in which its roles were created. */
  public Acl sortedBy(Roles roles) {
    return new Acl(holders.stream().sorted(Comparator.comparingInt(each -> roles.oidOf(each.role))).toList());
  }

  /** Returns its items as PostgreSQL writes them, such as {@code ann=r/bob}. */
  public List<String> shown(String owner) {
    return holders.stream().map(each -> quoted(each.role) + "=" + each.letters + "/" + quoted(owner)).toList();
  }

  private static String quoted(String role) {
    return role.matches("\\w*") ? role : '"' + role.replace("\"", "\"\"") + '"';
  }
}
