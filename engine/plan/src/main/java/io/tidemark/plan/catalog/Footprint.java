package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.User;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.Set;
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
public record Footprint(SortedSet<String> changed, SortedSet<String> used) {
  public static final Footprint NONE =
      new Footprint(Collections.emptySortedSet(), Collections.emptySortedSet());

  /** They count as one, since no two may have the same URL. */
  private static final String BACKUPS = "backups";

  /** Returns the footprint of the change that leads from one catalog to another. */
  public static Footprint between(Catalog before, Catalog after) {
    Footprint found = new Footprint(new TreeSet<>(), new TreeSet<>());
    found.noteOwnOf(before, after);
    found.noteOwnOf(after, before);
    if (!before.backups().equals(after.backups())) {
      found.changed.add(BACKUPS);
    }
    for (Relation relation : after.userRelations()) {
      if (before.find(relation.id()).isEmpty()) {
        relation.dependencies().forEach(input -> found.used.add(ofRelation(input)));
      }
    }
    for (Build build : after.builds()) {
      if (before.find(build.id()).isEmpty()) {
        build.replaces().forEach(old -> found.changed.add(ofRelation(old)));
      }
    }
    return found;
  }

  /** Returns the footprint of one statement of a transaction. */
  public static Footprint of(Statement.Step step, Catalog before, Catalog after) {
    Footprint found = between(before, after);
    step.targets()
        .forEach((name, id) ->
            found.used.add(id.equals(Statement.Step.ABSENT) ? ofName(name) : ofRelation(id)));
    switch (step.ddl()) {
      case Statement.ChangeRights change ->
          change.grantees().forEach(name -> found.used.add(ofUser(name)));
      case Statement.ChangeUser change -> found.changed.add(ofUser(change.name()));
      case Statement.ChangeBackup _ -> found.changed.add(BACKUPS);
      default -> {}
    }
    return found;
  }

  /** Returns whether the change adds, drops, renames, replaces or alters a relation. */
  public boolean changes(RelationId relation) {
    return changed.contains(ofRelation(relation));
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

  /** Notes what one catalog has, and the other lacks or has in another state. */
  private void noteOwnOf(Catalog catalog, Catalog other) {
    for (Relation relation : catalog.userRelations()) {
      if (other.find(relation.id()).filter(relation::equals).isEmpty()) {
        changed.add(ofRelation(relation.id()));
        if (catalog.holdsItsName(relation)) {
          changed.add(ofName(relation.name()));
        }
      }
    }
    if (!catalog.users().equals(other.users())) {
      Set<User> others = Set.copyOf(other.users());
      catalog.users().stream()
          .filter(user -> !others.contains(user))
          .forEach(user -> changed.add(ofUser(user.name())));
    }
  }

  private static String ofRelation(RelationId id) {
    return "relation " + id;
  }

  private static String ofName(String name) {
    return "name " + name;
  }

  private static String ofUser(String name) {
    return "user " + name;
  }
}
