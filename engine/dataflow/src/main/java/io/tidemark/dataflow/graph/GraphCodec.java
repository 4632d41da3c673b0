package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.StoredGraph;
import io.tidemark.plan.ViewTerms;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Turns a view's graph into what the catalog stores, and back. */
public final class GraphCodec {
  private GraphCodec() {}

  /** Returns a statement's view with its graph, unless that is too large. */
  public static Relation.View storeNew(Relation.View view, PhysicalGraph graph) {
    ViewTerms.check(
        GraphParts.expressions(GraphParts.map(graph, Rel.class, GraphCodec::withoutInputs)));
    return store(view, graph);
  }

  /** Returns the view with its graph. */
  public static Relation.View store(Relation.View view, PhysicalGraph graph) {
    SortedMap<RelationId, RelationId> inputs = new TreeMap<>();
    view.reads().forEach(id -> inputs.put(id, id));
    byte[] encoded =
        Codec.encodeCompactly(GraphParts.map(graph, Rel.class, GraphCodec::withoutInputs));
    return view.withGraph(new StoredGraph(encoded, view.id(), inputs, StateTables.countIn(graph)));
  }

  /** The edges say where a node's rows come from, so the plans below it are left out. */
  private static Rel withoutInputs(Rel rel) {
    return Rels.withInputs(
        rel,
        rel.inputs().stream().<Rel>map(input -> new Rel.Values(List.of(), input.types())).toList());
  }

  /** Reads a view's graph, and fits it to the columns that its inputs have by now. */
  public static PhysicalGraph load(Relation.View view, StoredGraph stored, Catalog catalog) {
    String what = "the graph of \"%s\"".formatted(view.name());
    PhysicalGraph graph = Codec.decodeStored(stored.encoded(), PhysicalGraph.class, what);
    for (PhysicalGraph.Operator operator : graph.operators()) {
      if (operator.tag().stateVersion() > operator.node().latestStateVersion()) {
        throw new IllegalStateException(
            "%s has state of version %d in operator %d, which a later release has written"
                .formatted(what, operator.tag().stateVersion(), operator.tag().id()));
      }
    }
    graph = GraphParts.map(graph, RelationId.class, id -> stored.meaningOf(id, view.id()));
    if (view.isIndex() && !graph.output().types().equals(view.types())) {
      // An index copies whole rows, and so gains the columns that its relation gains.
      graph = GraphParts.map(graph, Pipeline.class, _ -> Pipeline.identity(view.types()));
    }
    return GraphParts.map(graph, Edge.class, edge -> fitted(edge, catalog));
  }

  private static Edge fitted(Edge edge, Catalog catalog) {
    List<SqlType> types =
        switch (edge.origin()) {
          case Edge.Events(RelationId source) -> catalog.get(source).types();
          case Edge.Stored(RelationId relation) -> catalog.get(relation).types();
          default -> edge.pipeline().inputTypes();
        };
    return edge.with(rows -> new Pipeline(types, rows.steps()));
  }
}
