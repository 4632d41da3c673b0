package io.tidemark.query.planning;

import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the relations that a plan reads. */
public final class RelationsRead {
  private RelationsRead() {}

  /** Returns the relations that a plan names and all that those are made from. */
  public static SortedSet<RelationId> all(Rel plan, Catalog catalog) {
    return withInputs(Rels.scanned(plan), catalog);
  }

  /** Returns all that the views which a plan names are made from. */
  static SortedSet<RelationId> behindViews(Rel plan, Catalog catalog) {
    SortedSet<RelationId> inputs = new TreeSet<>();
    for (RelationId id : Rels.scanned(plan)) {
      if (catalog.get(id) instanceof Relation.View view) {
        inputs.addAll(view.reads());
      }
    }
    return withInputs(inputs, catalog);
  }

  /** Returns, for each table, the views that a plan names and that are made from it. */
  static Map<RelationId, List<RelationId>> viewsByTable(Rel plan, Catalog catalog) {
    Map<RelationId, List<RelationId>> views = new HashMap<>();
    for (RelationId id : Rels.scanned(plan)) {
      if (catalog.get(id) instanceof Relation.View view) {
        withInputs(new TreeSet<>(view.reads()), catalog).stream()
            .filter(input -> catalog.get(input) instanceof Relation.Table)
            .forEach(table -> views.computeIfAbsent(table, _ -> new ArrayList<>()).add(id));
      }
    }
    return views;
  }

  /** Returns the views whose skipped rows a plan reads, and all that those are made from. */
  static SortedSet<RelationId> behindSkippedRows(Rel plan, Catalog catalog) {
    SortedSet<RelationId> views = new TreeSet<>();
    Rels.scanned(plan).forEach(id -> SkippedRows.viewOf(id).ifPresent(views::add));
    return withInputs(views, catalog);
  }

  private static SortedSet<RelationId> withInputs(SortedSet<RelationId> found, Catalog catalog) {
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
    read.addAll(behindSkippedRows(plan, catalog));
    return only(read, catalog);
  }

  /** Returns the same with the indexes that the plan could use. */
  static Catalog catalogWithIndexes(Rel plan, Catalog catalog) {
    Stream<Rel> indexes =
        Rels.scanned(plan).stream()
            .flatMap(id -> catalog.indexesOf(id).stream())
            .map(index -> new Rel.Scan(index.id(), index.types()));
    return catalogFor(new Rel.Union(Stream.concat(Stream.of(plan), indexes).toList()), catalog);
  }

  private static Catalog only(Set<RelationId> read, Catalog catalog) {
    return new Catalog(
        catalog.version(),
        catalog.nextId(),
        catalog.userRelations().stream().filter(relation -> read.contains(relation.id())).toList());
  }

  /**
   * Returns what a worker needs to decode the rows that a plan reads. That goes with every request
   * of a scan, so a view comes with its graph but no plan, and with only the columns of its inputs.
   */
  public static Catalog catalogToScan(Rel plan, Catalog catalog) {
    SortedMap<RelationId, Relation> needed = new TreeMap<>();
    for (RelationId id : Rels.scanned(plan)) {
      for (Relation relation : relationsToScan(id, catalog)) {
        needed.merge(
            relation.id(), relation, (old, other) -> old instanceof Relation.Virtual ? other : old);
      }
    }
    return new Catalog(catalog.version(), catalog.nextId(), List.copyOf(needed.values()));
  }

  private static List<Relation> relationsToScan(RelationId id, Catalog catalog) {
    Relation relation = catalog.get(id);
    if (!(relation instanceof Relation.View view) || view.graph() == null) {
      return catalogFor(new Rel.Scan(id, relation.types()), catalog).userRelations();
    }
    List<Relation> needed = new ArrayList<>();
    view.reads()
        .forEach(input ->
            needed.add(
                new Relation.Virtual(
                    input, RelationHeader.inPublic(""), catalog.get(input).columns())));
    needed.add(
        view.inheriting(
                new Rel.Values(List.of(), List.of()), view.layoutVersion(), view.inheritance())
            .withGraph(view.graph()));
    return needed;
  }
}
