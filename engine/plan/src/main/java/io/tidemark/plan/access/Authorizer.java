package io.tidemark.plan.access;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.User;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what somebody may do. Gateways ask it for each statement and each commit, and the leading
 * coordinator asks it again whenever it applies DDL.
 *
 * @param now the newest catalog and not a statement's, or a pin would undo a REVOKE
 * @param ids leads from a statement's ids to those of that catalog. They differ for the relations
 *     that its transaction has made.
 */
public record Authorizer(Catalog now, Actor actor, Rights rights, UnaryOperator<RelationId> ids) {
  public Authorizer(Catalog now, Actor actor, Rights rights) {
    this(now, actor, rights, UnaryOperator.identity());
  }

  /** Returns the same for statements with provisional ids. */
  public Authorizer renumbering(UnaryOperator<RelationId> provisional) {
    return new Authorizer(now, actor, rights, provisional);
  }

  /** Returns the same for relations that are taken from the newest catalog. */
  private Authorizer withOwnIds() {
    return new Authorizer(now, actor, rights);
  }

  /** Fails if the user has been dropped, or is no longer a member of the role that it has set. */
  public static Authorizer of(Catalog now, Actor actor) {
    Permissions permissions = Permissions.of(now);
    if (!actor.name().equals(User.BUILT_IN)) {
      var _ = actor.user().in(now.roles());
    }
    if (!mayAct(now, actor)) {
      throw ChangeRules.denied("permission denied to set role \"%s\"".formatted(actor.role()));
    }
    return new Authorizer(now, actor, Rights.of(permissions, actor.role()));
  }

  /** Fails unless the catalog lets the actor make a change. */
  public void require(Statement.Ddl ddl) {
    if (!ids.equals(UnaryOperator.identity())) {
      withOwnIds().require(ddl.renumbered(ids));
      return;
    }
    new ChangeRules(now, rights).check(ddl);
    if (!ddl.added().isEmpty()) {
      requireInputs(ddl.added().getFirst(), ddl.added());
    }
    if (ddl instanceof Statement.AlterSink alter
        && alter.action() == Statement.AlterSink.Action.RESUME
        && now.find(alter.name()).orElse(null) instanceof Relation.View sink
        && sink.purpose() instanceof ViewPurpose.Sending sending) {
      requireMayResume(sink, sending.firstForbidden());
    }
  }

  private void requireMayResume(Relation sink, @Nullable RelationId firstForbidden) {
    if (!maySend(sink, now)) {
      throw ChangeRules.denied(
          "permission denied: the owner of sink %s may not read what it sends"
              .formatted(sink.name()));
    }
    if (firstForbidden != null
        && !firstForbidden.equals(sink.id())
        && !rights.has(BuiltInRole.PG_READ_ALL_DATA)) {
      throw ChangeRules.denied(
          "permission denied: sink %s may hold unsent rows of a replaced view that its owner could not read; create it again, or have an administrator resume it"
              .formatted(sink.name()));
    }
  }

  /**
   * A plain view is judged whenever it is read. All else starts to copy rows at once, also from a
   * plain view that is replaced beneath it.
   */
  private void requireInputs(Relation first, List<Relation> added) {

    if (added.stream().anyMatch(each -> each instanceof Relation.View view && !view.isIndex())) {
      Rights owner = Rights.of(rights.in(), first.header().owner().name());
      Needs needs = Needs.toRead(Needs.inputsOf(first, now), now);
      needs.own().forEach(need -> requireHeld(owner, need, needs.then()));
      requireLinks(needs, owner);
    }
  }

  /** Fails unless the actor may run a query or a write. */
  public void require(Needs needs) {
    if (!rights.isAdministrator()) {
      for (Needs.Need need : needs.own()) {
        if (ids.apply(need.relation().id()).equals(Statement.Step.ABSENT)) {
          throw Statement.takenMeanwhile(need.relation().name());
        }
        Relation present = presentOf(need.relation());
        if (present != null) {
          requireUsage(present.qualifiedName().schema());
        }
      }
      for (Needs.Need need : needs.own()) {
        if (need.privilege() != Privilege.USAGE) {
          requireHeld(rights, need, needs.then());
        }
      }
    }
    requireLinks(needs, rights);
  }

  /**
   * Fails if the actor has lost a right since a transaction's statement was allowed. What is gone
   * is left to the conflict that it causes.
   */
  public void requireStill(Needs needs) {
    needs.each(relation -> presentOf(relation) != null).forEach(this::require);
  }

  /**
   * Returns whether {@code current_user} or {@code session_user} has lost a role, or a privilege on
   * something that still exists.
   */
  public boolean hasLostSince(Catalog earlier, String sessionUser) {
    return now.version() != earlier.version()
        && Stream.of(actor.role(), sessionUser).distinct().anyMatch(role -> hasLost(role, earlier));
  }

  private boolean hasLost(String role, Catalog earlier) {
    Rights before = Rights.of(earlier, role);
    Rights after = Rights.of(now, role);
    return !after.isAdministrator()
        && (before.isAdministrator()
            || !after.held().roles().containsAll(before.held().roles())
            || !now.roles().groupsOf(role).containsAll(earlier.roles().groupsOf(role))
            || Stream.of(Privilege.values())
                .anyMatch(privilege -> hasLost(privilege, earlier, before, after)));
  }

  private boolean hasLost(Privilege privilege, Catalog earlier, Rights before, Rights after) {
    for (Relation relation : earlier.userRelations()) {
      Relation present = withOwnIds().presentOf(relation);
      if (present != null && before.has(privilege, relation) && !after.has(privilege, present)) {
        return true;
      }
    }
    return (before.hasOnDatabase(privilege) && !after.hasOnDatabase(privilege))
        || now.access().schemas().keySet().stream()
            .anyMatch(
                name -> before.hasOnSchema(privilege, name) && !after.hasOnSchema(privilege, name));
  }

  /** Returns whether a relation that a statement names or reads has been dropped. */
  public boolean lacksAnyOf(Needs needs) {
    return Stream.concat(needs.own().stream().map(Needs.Need::relation), needs.behind().stream())
        .anyMatch(relation -> presentOf(relation) == null);
  }

  /** Fails unless the actor may COPY from or to a URL. */
  public void requireMayCopy(String url, boolean isImport) {
    if (url.startsWith("s3://")) {
      // The node connects to whatever endpoint the statement names.
      require(isImport ? BuiltInRole.PG_CREATE_SOURCE : BuiltInRole.PG_CREATE_SINK);
    } else {
      requireAdministrator("name the nodes' folders");
    }
  }

  private static boolean mayAct(Catalog catalog, Actor actor) {
    String role = actor.setRole();
    return role == null
        || (catalog.roles().exists(role) && Rights.of(catalog, actor.name()).isMemberOf(role));
  }

  public boolean allows(Needs needs) {
    try {
      require(needs);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Fails if there is such a schema, and the actor may not look into it. */
  public void requireUsage(String schema) {
    ChangeRules.requireOnSchema(rights, Privilege.USAGE, schema);
  }

  public void requireOwner(Relation relation) {
    new ChangeRules(now, rights).requireOwner(requireNonNullElse(presentOf(relation), relation));
  }

  public void require(BuiltInRole power) {
    new ChangeRules(now, rights).require(power);
  }

  public void requireAdministrator(String action) {
    ChangeRules.requireAdministrator(rights, action);
  }

  /** Returns whether the actor may read all that lies behind the views that a statement reads. */
  public boolean seesBehind(Needs needs) {
    for (Relation input : needs.behind()) {
      if (!holds(rights, Privilege.SELECT, input, needs.then())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the catalog's tables show the actor a relation of some epoch. */
  public boolean sees(Relation relation, Permissions then) {
    return rights.owns(requireNonNullElse(presentOf(relation), relation))
        || Privilege.ON_RELATIONS.stream()
            .anyMatch(privilege -> holds(rights, privilege, relation, then));
  }

  /** A materialized view goes on copying rows after a REVOKE, so it too is judged at each read. */
  private void requireLinks(Needs needs, Rights reader) {
    for (Needs.Link link : needs.links()) {

      Rights owner =
          Rights.of(
              rights.in(),
              requireNonNullElse(presentOf(link.view()), link.view()).header().owner().name());
      Relation input = link.input();
      if (showsSessions(input)) {
        ChangeRules.requireAdministrator(owner, "see other sessions");
        if (isReplaced(link.view())) {
          ChangeRules.requireAdministrator(authorOf(link.view()), "see other sessions");
        }
      }
      boolean allowed =
          presentOf(input) == null
              ? Rights.of(needs.then(), link.view().header().owner().name())
                  .has(Privilege.SELECT, input)
              : holds(owner, Privilege.SELECT, input, needs.then())
                  && (!isReplaced(link.view())
                      || holds(authorOf(link.view()), Privilege.SELECT, input, needs.then()));
      if (!allowed
          && !(link.view() instanceof Relation.View
              && holds(reader, Privilege.SELECT, input, needs.then()))) {
        throw ChangeRules.deniedFor(input);
      }
    }
  }

  /** Whoever has been given a later version of a view has never answered for this one's text. */
  private Rights authorOf(Relation version) {
    Principal author = version.header().owner();
    User user = now.roles().find(author.name());
    return Rights.of(
        rights.in(), user == null || user.id() == author.id() ? author.name() : Acl.EVERYBODY);
  }

  /** A subscription is not planned here again when its view is replaced by one that reads these. */
  private static boolean showsSessions(Relation relation) {
    return relation.id().equals(SystemRelations.SESSIONS.id())
        || (relation.id().value() < Catalog.FIRST_USER_ID
            && relation.name().equals("pg_catalog.pg_stat_activity"));
  }

  private void requireHeld(Rights holder, Needs.Need need, Permissions then) {
    if (!holds(holder, need.privilege(), need.relation(), then)) {
      throw ChangeRules.deniedFor(need.relation());
    }
  }

  /**
   * An earlier version of a view may have shown more, so it must have been granted in its own time
   * too. So must a plain view, whose plan only then keeps its hidden rows from the query.
   */
  private boolean holds(Rights holder, Privilege privilege, Relation relation, Permissions then) {
    if (holder.hasOnAll(privilege)) {
      return true;
    }
    Relation present = presentOf(relation);
    return present != null
        && holder.has(privilege, present)
        && ((!isReplaced(relation) && !(relation instanceof Relation.PlainView))
            || holder.at(then).has(privilege, relation));
  }

  /** Returns a relation as it is now, or the one that has replaced it, whatever their names. */
  public @Nullable Relation presentOf(Relation relation) {
    RelationId id = ids.apply(relation.id());
    Optional<Relation> same = now.find(id);
    return same.isPresent() ? same.get() : now.successorOf(id).flatMap(now::find).orElse(null);
  }

  private boolean isReplaced(Relation relation) {
    return now.find(ids.apply(relation.id())).isEmpty();
  }

  /** Returns whether a sink's owner may read all that it sends. */
  public static boolean maySend(Relation sink, Catalog catalog) {
    Actor owner = Actor.of(sink.header().owner());
    Authorizer judge = new Authorizer(catalog, owner, Rights.of(catalog, owner.name()));
    Needs needs = Needs.toRead(List.of(sink), catalog);
    return judge.allows(new Needs(needs.then(), List.of(), needs.links(), List.of()));
  }
}
