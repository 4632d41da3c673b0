package io.tidemark.upgrade;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.GraphCodec;
import io.tidemark.dataflow.graph.OperatorTag;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.StoredGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;

/**
 * Gives the views of earlier releases the graphs that those compiled at each start. It shares the
 * compiler's code for as long as that gives the same results, which {@code OldGraphsTest} checks.
 */
final class OldGraphs {
  private final Map<RelationId, StoredGraph> compiled = new HashMap<>();

  /** Returns the catalog with a graph for each view, unless it reads a relation that is gone. */
  Catalog addTo(Catalog catalog, int shardCount) {
    return catalog.rewriting(relation -> {
      if (relation instanceof Relation.View view && !compiled.containsKey(view.id())) {
        SortedMap<RelationId, Relation> needed = new TreeMap<>();
        if (addNeeded(view, catalog, needed)) {
          Catalog inputs =
              new Catalog(catalog.version(), catalog.nextId(), List.copyOf(needed.values()));
          compiled.put(view.id(), compile(view, inputs, shardCount));
        }
      }
      return withGraph(relation);
    });
  }

  private static StoredGraph compile(Relation.View view, Catalog inputs, int shardCount) {
    // Spelled out, since later releases will have more.
    List<Optimization> optimizations =
        view.layoutVersion() == 0
            ? List.of()
            : List.of(
                Optimization.EAGER_AGGREGATION,
                Optimization.MOVING_BOUNDS,
                Optimization.WIDE_CROSS_JOINS,
                Optimization.INTERVAL_JOINS,
                Optimization.SHARED_JOIN_SIDES,
                Optimization.RANKED_GROUPS,
                Optimization.BANDS,
                Optimization.HASHED_EXTREMES);
    PhysicalGraph graph = new ViewGraphs(inputs, shardCount).compile(view, optimizations);
    List<PhysicalGraph.Operator> operators =
        graph.operators().stream()
            .map(each ->
                new PhysicalGraph.Operator(
                    new OperatorTag(each.tag().id(), 1),
                    each.node(),
                    each.tables(),
                    each.beforeLayout()))
            .toList();
    return requireNonNull(
        GraphCodec.store(
                view, new PhysicalGraph(operators, graph.output(), graph.traits(), optimizations))
            .graph());
  }

  /** Adds all that a view reads or shares state with, and returns whether all of it exists. */
  private boolean addNeeded(Relation.View view, Catalog catalog, Map<RelationId, Relation> needed) {
    SortedSet<RelationId> ids = view.reads();
    KeptState state = view.inheritance();
    if (state != null && catalog.find(state.predecessor()).isPresent()) {
      ids.add(state.predecessor());
    }
    for (RelationId id : ids.tailSet(new RelationId(Catalog.FIRST_USER_ID))) {
      Relation input = catalog.find(id).orElse(null);
      if (input == null
          || (needed.put(id, withGraph(input)) == null
              && input instanceof Relation.View below
              && !addNeeded(below, catalog, needed))) {
        return false;
      }
    }
    return true;
  }

  private Relation withGraph(Relation relation) {
    return relation instanceof Relation.View view
        ? view.withGraph(compiled.get(view.id()))
        : relation;
  }
}
