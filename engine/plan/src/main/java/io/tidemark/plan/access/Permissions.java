package io.tidemark.plan.access;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Roles;
import java.util.List;

/**
 * The part of a catalog that says who holds which privileges. A plan keeps this, and not the rest.
 */
public record Permissions(Roles roles, Grants grants, Access access) {
  public static Permissions of(Catalog catalog) {
    return new Permissions(catalog.roles(), catalog.grants(), catalog.access());
  }

  /** Returns whether a later catalog gives everybody the same rights to all that an earlier has. */
  public static boolean areAlike(Catalog earlier, Catalog later) {
    return of(earlier).equals(of(later))
        && earlier.userRelations().stream()
            .allMatch(each ->
                later
                    .find(each.id())
                    .filter(now -> now.header().equals(each.header()))
                    .isPresent());
  }

  /** Returns whether anything has been granted or revoked on a relation. */
  public boolean lists(Relation relation) {
    return access.relations().containsKey(relation.id()) || grants.mention(relation.id());
  }

  /** Returns a relation's list, without what only {@link Grants} has. */
  public Acl ownAclOf(Relation relation) {
    Acl listed = access.relations().get(relation.id());
    return listed == null
        ? Acl.of(relation.header().owner().name(), Privilege.ON_RELATIONS)
        : listed;
  }

  /** Returns all privileges on a relation. */
  public Acl aclOf(Relation relation) {
    List<String> readers =
        grants
            .grantees()
            .filter(each -> grants.has(each, relation.id()))
            .map(Grantee::user)
            .toList();
    return ownAclOf(relation).changing(true, readers, List.of(Privilege.SELECT));
  }
}
