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
 * The tables whose stored rows a transaction has seen, directly or through views. What it writes
 * afterwards may rest on those rows, so this outlives its writes and its DDL.
 */
public final class TablesRead {
  private final Map<RelationId, Reading> tables = new HashMap<>();

  /**
   * How a table was seen.
   *
   * @param epoch the first at which it was
   * @param mayBeCopied whether values have left it, and not only a count of the rows that were
   *     changed
   */
  record Reading(long epoch, boolean mayBeCopied) {}

  /** Notes that a statement reads some relations at an epoch. */
  public void note(Collection<RelationId> relations, Catalog catalog, long epoch) {
    Deque<RelationId> unvisited = new ArrayDeque<>(relations);
    Set<RelationId> visited = new HashSet<>();
    while (!unvisited.isEmpty()) {
      RelationId id = unvisited.removeFirst();
      switch (visited.add(id) ? catalog.find(id).orElse(null) : null) {
        case Relation.View view -> unvisited.addAll(view.reads());
        case Relation.Table _ -> note(id, epoch, true);
        case null, default -> {}
      }
    }
  }

  void note(RelationId table, long epoch, boolean mayBeCopied) {
    tables.merge(
        table,
        new Reading(epoch, mayBeCopied),
        (first, last) -> new Reading(first.epoch, first.mayBeCopied || last.mayBeCopied));
  }

  Map<RelationId, Reading> all() {
    return tables;
  }
}
