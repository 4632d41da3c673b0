package io.tidemark.query.planning;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Rels;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.SortedSet;

/** Finds the relations that a plan reads. */
public final class RelationsRead {
  private RelationsRead() {}

  /** Returns the relations that a plan names and all that those are made from. */
  public static SortedSet<RelationId> all(Rel plan, Catalog catalog) {
    SortedSet<RelationId> found = Rels.scanned(plan);
    Deque<RelationId> unvisited = new ArrayDeque<>(found);
    while (!unvisited.isEmpty()) {
      if (catalog.get(unvisited.removeFirst()) instanceof Relation.View view) {
        view.reads().stream().filter(found::add).forEach(unvisited::add);
      }
    }
    return found;
  }

  /** Returns the least catalog that describes what a plan reads. */
  static Catalog catalogFor(Rel plan, Catalog catalog) {
    Set<RelationId> read = all(plan, catalog);
    return new Catalog(
        catalog.version(),
        catalog.nextId(),
        catalog.userRelations().stream().filter(relation -> read.contains(relation.id())).toList());
  }
}
