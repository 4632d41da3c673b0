package io.tidemark.plan.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Schema;
import io.tidemark.plan.rights.User;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Applies the statements about roles and their members to a catalog. */
final class UserChanges {
  private UserChanges() {}

  static Catalog apply(Catalog catalog, AccessChange.ChangeUser change) {
    String name = change.name();
    if (name.equals(User.BUILT_IN)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "role \"%s\" is built in; its password lies in the nodes' credentials".formatted(name));
    }
    User old = catalog.roles().find(name);
    if (old == null && BuiltInRole.named(name).isPresent()) {
      throw new SqlException(
          SqlState.RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
    }
    if (change.verb() == AccessChange.ChangeUser.Verb.CREATE) {
      if (old != null) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
      }
      User plain =
          new User(name, false, null, requireNonNullElse(change.needsGrants(), false), change.id());
      return catalog.withUser(name, altered(plain, change));
    }
    if (old == null && change.ifExists()) {
      return catalog;
    }
    catalog.roles().require(name);
    boolean drops = change.verb() == AccessChange.ChangeUser.Verb.DROP;
    // Programs for releases up to 0.5.0 count on it that a former administrator keeps nothing.
    boolean demotes =
        requireNonNull(old).administrator()
            && (drops || Objects.equals(change.administrator(), false));
    Catalog before =
        demotes && !change.keepsTies() ? OwnerChanges.takingPublicFrom(catalog, name) : catalog;
    return drops
        ? drop(before, name, change.keepsTies())
        : updating(before, name, user -> altered(user, change));
  }

  private static User altered(User old, AccessChange.ChangeUser change) {
    String path = change.searchPath() == null ? old.searchPath() : change.searchPath();
    return old.withAdministrator(requireNonNullElse(change.administrator(), old.administrator()))
        .withPassword(change.password() == null ? old.password() : change.password())
        .withNoLogin(!requireNonNullElse(change.login(), !old.noLogin()))
        .withNoInherit(!requireNonNullElse(change.inherit(), !old.noInherit()))
        .withSearchPath("".equals(path) ? null : path);
  }

  /** Keeps the role's place, which is its id in pg_roles. */
  static Catalog updating(Catalog catalog, String name, UnaryOperator<User> change) {
    return catalog
        .next()
        .users(
            catalog.users().stream()
                .map(user -> user.name().equals(name) ? change.apply(user) : user)
                .toList())
        .build();
  }

  private static Catalog drop(Catalog catalog, String name, boolean keepsTies) {
    Catalog after = keepsTies ? catalog : withoutOldGrants(catalog, name);
    Optional<String> tie = OwnerChanges.tiesOf(after, name).findFirst();
    if (tie.isPresent()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"%s\" cannot be dropped because some objects depend on it: %s; use REASSIGN OWNED and DROP OWNED first"
              .formatted(name, tie.get()));
    }
    return after
        .next()
        .users(
            after.users().stream()
                .filter(user -> !user.name().equals(name))
                .map(user -> user.in(name, false))
                .toList())
        .grants(after.grants().without(new Grantee.Named(name)))
        .build();
  }

  /** Programs for releases up to 0.5.0 drop users without revoking what those could grant. */
  private static Catalog withoutOldGrants(Catalog catalog, String name) {
    List<String> schemas =
        Stream.of(QualifiedName.PUBLIC, QualifiedName.TIDEMARK)
            .filter(catalog.access().schemas()::containsKey)
            .toList();
    List<Relation> open =
        catalog
            .relations()
            .filter(each -> schemas.contains(each.qualifiedName().schema()))
            .toList();
    Catalog after = RightsChanges.revoking(catalog, name, open, List.of(Privilege.SELECT));
    Access access = after.access();
    for (String schema : schemas) {
      Schema old = access.schema(schema);
      access =
          old.acl().mentions(name)
              ? access.withSchema(
                  schema,
                  old.withGranted(old.acl().changing(false, name, List.of(Privilege.USAGE))))
              : access;
    }
    Acl database = access.database();
    return after.withAccess(
        access.withDatabase(
            database == null ? null : database.changing(false, name, List.of(Privilege.CONNECT))));
  }

  static Catalog apply(Catalog catalog, AccessChange.ChangeMembers change) {
    change.roles().forEach(catalog.roles()::require);
    Catalog after = catalog;
    for (String group : change.groups()) {
      for (String member : change.members()) {
        if (change.grants() && after.roles().groupsOf(group).contains(member)) {
          throw new SqlException(
              SqlState.INVALID_GRANT_OPERATION,
              "role \"%s\" is a member of role \"%s\"".formatted(group, member));
        }
        if (group.equals(User.BUILT_IN)
            || (!member.equals(User.BUILT_IN) && catalog.user(member).isEmpty())) {
          throw SqlException.unsupported("membership of %s in %s".formatted(member, group));
        }
        after = updating(after, member, user -> user.in(group, change.grants()));
        if (group.equals(User.READ_ALL)) {
          after = after.withGrants(after.grants().without(new Grantee.InPlaceOfRole(member)));
        }
      }
    }
    return after;
  }
}
