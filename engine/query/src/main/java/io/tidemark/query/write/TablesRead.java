package io.tidemark.query.write;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The tables whose rows a transaction has read, directly or through views. What it writes
 * afterwards may rest on those rows.
 */
public final class TablesRead {
  private final Map<RelationId, Reading> tables = new HashMap<>();

  /** The epoch of a table's first reading, and its name at the last. */
  record Reading(long epoch, String name) {}

  /** Notes that a statement reads some relations at an epoch. */
  public void note(Collection<RelationId> relations, Catalog catalog, long epoch) {
    Deque<RelationId> unvisited = new ArrayDeque<>(relations);
    Set<RelationId> visited = new HashSet<>();
    while (!unvisited.isEmpty()) {
      RelationId id = unvisited.removeFirst();
      switch (visited.add(id) ? catalog.find(id).orElse(null) : null) {
        case Relation.View view -> unvisited.addAll(view.reads());
        case Relation.Table table ->
            tables.merge(
                id,
                new Reading(epoch, table.name()),
                (first, last) -> new Reading(first.epoch, last.name));
        case null, default -> {}
      }
    }
  }

  Map<RelationId, Reading> all() {
    return tables;
  }
}
