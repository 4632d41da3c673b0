package io.tidemark.upgrade.log;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Footprint;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Subject;
import io.tidemark.plan.rights.User;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Works out the {@link Footprint} of a change, which decides whether it was refused. */
final class OldFootprints {
  private OldFootprints() {}

  /** Returns the footprint of the change that leads from one catalog to another. */
  static Footprint between(Catalog before, Catalog after) {
    Footprint found = new Footprint(new TreeSet<>(), new TreeSet<>());
    noteOwnOf(found.changed(), before, after);
    noteOwnOf(found.changed(), after, before);
    for (Relation relation : after.userRelations()) {
      if (before.find(relation.id()).isEmpty()) {
        relation.dependencies().forEach(input -> found.used().add(new Subject.OfRelation(input)));
      }
    }
    for (Build build : after.builds()) {
      if (before.find(build.id()).isEmpty()) {
        build.replaces().forEach(old -> found.changed().add(new Subject.OfRelation(old)));
      }
    }
    return found;
  }

  /** Returns the footprint of one statement of a transaction. */
  static Footprint of(Statement.Step step, Catalog before, Catalog after) {
    Footprint found = between(before, after);
    step.targets()
        .forEach((name, id) ->
            found
                .used()
                .add(
                    id.equals(Statement.Step.ABSENT)
                        ? new Subject.OfName(name)
                        : new Subject.OfRelation(id)));
    switch (step.ddl()) {
      case AccessChange.ChangeRights change ->
          change.userNames().forEach(name -> found.used().add(new Subject.OfUser(name)));
      case AccessChange.ChangeUser change -> found.changed().add(new Subject.OfUser(change.name()));
      default -> {}
    }
    return found;
  }

  static Footprint ofAll(Stream<Footprint> parts) {
    Footprint all = new Footprint(new TreeSet<>(), new TreeSet<>());
    parts.forEach(part -> {
      all.changed().addAll(part.changed());
      all.used().addAll(part.used());
    });
    return all;
  }

  /** Notes what one catalog has, and the other lacks or has in another state. */
  private static void noteOwnOf(Set<Subject> changed, Catalog catalog, Catalog other) {
    for (Relation relation : catalog.userRelations()) {
      if (other.find(relation.id()).filter(relation::equals).isEmpty()) {
        changed.add(new Subject.OfRelation(relation.id()));
        if (OldCatalogChanges.holdsItsName(catalog, relation)) {
          changed.add(
              new Subject.OfName(QualifiedName.fromJoined(relation.qualifiedName().joined())));
        }
      }
    }
    if (!catalog.users().equals(other.users())) {
      Set<User> others = Set.copyOf(other.users());
      catalog.users().stream()
          .filter(user -> !others.contains(user))
          .forEach(user -> changed.add(new Subject.OfUser(user.name())));
    }
  }
}
