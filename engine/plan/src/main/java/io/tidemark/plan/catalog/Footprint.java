package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.User;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The relations, names and users that a change of the catalog touches. Changes whose footprints do
 * not overlap succeed in any order, however many they are.
 *
 * @param changed what it adds, alters or removes
 * @param used what it needs to stay as it is
 */
public record Footprint(SortedSet<Subject> changed, SortedSet<Subject> used) {
  public static final Footprint NONE =
      new Footprint(Collections.emptySortedSet(), Collections.emptySortedSet());

  /** They count as one, since no two may have the same URL. */
  private static final Subject BACKUPS = new Subject.AllOf("backups");

  /** Which relations each role and schema has, and which members each role. */
  private static final Subject OWNERS = new Subject.AllOf("owners");

  /** Returns the footprint of the change that leads from one catalog to another. */
  public static Footprint between(Catalog before, Catalog after) {
    Footprint found = new Footprint(new TreeSet<>(), new TreeSet<>());
    found.noteOwnOf(before, after);
    found.noteOwnOf(after, before);
    found.noteUsers(before, after);
    for (Relation relation : after.userRelations()) {
      if (before.find(relation.id()).isEmpty()) {
        relation.dependencies().forEach(input -> found.used.add(new Subject.OfRelation(input)));
      }
    }
    for (Build build : after.builds()) {
      if (before.find(build.id()).isEmpty()) {
        build.replaces().forEach(old -> found.changed.add(new Subject.OfRelation(old)));
      }
    }
    return found;
  }

  /** Returns the footprint of one statement of a transaction. */
  public static Footprint of(Statement.Step step, Catalog before, Catalog after) {
    Footprint found = between(before, after);
    step.targets()
        .forEach((name, id) ->
            found.used.add(
                id.equals(Statement.Step.ABSENT)
                    ? new Subject.OfName(name)
                    : new Subject.OfRelation(id)));
    switch (step.ddl()) {
      case AccessChange.ChangeUser change -> found.changed.add(new Subject.OfUser(change.name()));
      case AccessChange.ChangeRights change -> {
        found.noteRoles(change);
        if (change.scope() != AccessChange.ChangeRights.Scope.RELATIONS) {
          change.names().forEach(name -> found.used.add(ofSchema(name)));
        }
      }
      case AccessChange.ChangeOwner _, AccessChange.CreateSchema _ -> found.noteRoles(step.ddl());
      case AccessChange.AlterSchema alter -> {
        found.noteRoles(alter);
        found.changed.add(ofSchema(alter.name()));
      }
      case AccessChange.CommentOnSchema comment -> found.used.add(ofSchema(comment.name()));
      case AccessChange.Comment _ -> {
        // It needs only its target.
      }
      case AccessChange change -> {
        // What it does depends on all roles, or on all that a role or a schema has.
        found.noteRoles(change);
        found.changed.add(OWNERS);
      }
      case Statement.ChangeBackup _ -> found.changed.add(BACKUPS);
      case Statement.Create _,
          Statement.Replace _,
          Statement.Drop _,
          Statement.Rename _,
          Statement.AddColumns _,
          Statement.WidenColumns _,
          Statement.ReconnectSource _,
          Statement.PauseSource _,
          Statement.AlterSink _,
          Statement.AcceptState _,
          Statement.AlterView _ -> {
        // They touch only their targets, and what differs between the catalogs.
      }
      case Statement.AcceptAllState _,
          Statement.FinalizeUpgrade _,
          Statement.ResetTime _,
          Statement.Steps _ -> {
        // No transaction with writes has one as a step.
      }
    }
    return found;
  }

  /** Returns whether the change adds, drops, renames, replaces or alters a relation. */
  public boolean changes(RelationId relation) {
    return changed.contains(new Subject.OfRelation(relation));
  }

  public boolean overlaps(Footprint other) {
    return !Collections.disjoint(changed, other.changed)
        || !Collections.disjoint(changed, other.used)
        || !Collections.disjoint(used, other.changed);
  }

  public static Footprint ofAll(Stream<Footprint> parts) {
    Footprint all = new Footprint(new TreeSet<>(), new TreeSet<>());
    parts.forEach(part -> {
      all.changed.addAll(part.changed);
      all.used.addAll(part.used);
    });
    return all;
  }

  private void noteRoles(Statement.Ddl ddl) {
    ddl.userNames().forEach(name -> used.add(new Subject.OfUser(name)));
  }

  /**
   * Notes the users that come, go or join a role. All else merges in any order, so nobody can hold
   * off the loss of a role or a login by committing all the time.
   */
  private void noteUsers(Catalog before, Catalog after) {
    if (before.users().equals(after.users())) {
      return;
    }
    Stream.concat(before.users().stream(), after.users().stream())
        .map(User::name)
        .filter(name -> {
          User earlier = before.roles().find(name);
          User later = after.roles().find(name);
          return earlier == null
              || later == null
              || earlier.id() != later.id()
              || !earlier.memberOf().containsAll(later.memberOf());
        })
        .forEach(name -> changed.add(new Subject.OfUser(name)));
  }

  /** No relation has an empty name. */
  private static Subject ofSchema(String name) {
    return new Subject.OfName(new QualifiedName(name, ""));
  }

  /** Notes what one catalog has, and the other lacks or has in another state. */
  private void noteOwnOf(Catalog catalog, Catalog other) {
    // The pattern names every component, so that a new kind of object has to pass here. Grants,
    // suspensions and earlier versions follow the relations and users, and merge in any order.
    if (catalog
        instanceof
        Catalog(_, _, var relations, _, _, _, _, _, _, _, _, var backups, _, var access)) {
      for (Relation relation : relations) {
        if (other.find(relation.id()).filter(relation::equals).isEmpty()) {
          changed.add(new Subject.OfRelation(relation.id()));
          used.add(OWNERS);
          used.add(ofSchema(relation.qualifiedName().schema()));
          used.add(new Subject.OfUser(relation.header().owner().name()));
          if (catalog.holdsItsName(relation)) {
            changed.add(new Subject.OfName(relation.qualifiedName()));
          }
        }
      }
      access.schemas().keySet().stream()
          .filter(name -> !other.access().schemas().containsKey(name))
          .forEach(name -> changed.add(ofSchema(name)));
      if (!backups.equals(other.backups())) {
        changed.add(BACKUPS);
      }
    }
  }
}
