package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.sink.OutboxFormat;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;

/** Makes the graphs of sinks, which have one node. */
final class SinkGraphs {
  private SinkGraphs() {}

  /** Returns a sink's node, or fails if its rows do not suit its envelope. */
  static OperatorNode.Sinking nodeOf(Relation.View view, Edge rows, ViewGraphs others) {
    Sink sink = Sink.of(view);
    String input = view.definition().inputs().getFirst().name().toString();
    if (sink.envelope() == Sink.Envelope.APPEND && rows.traits().retractable()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "sink \"%s\" cannot have envelope = 'append', since rows of \"%s\" can change or leave"
              .formatted(view.name(), input));
    }
    List<Integer> unique = rows.traits().uniqueKey();
    if (!sink.key().isEmpty()
        && (unique == null || !sink.key().containsAll(unique))
        && !KeyProof.isUnique(view.plan(), sink.key(), others)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the key of sink \"%s\" is not known to be unique in \"%s\": %s"
              .formatted(
                  view.name(),
                  input,
                  unique == null
                      ? "give that a primary key, or GROUP BY the key. Over ROLLUP or FULL JOIN, add grouping() to the key or leave NULL keys out"
                      : "it must include "
                          + unique.stream()
                              .map(column -> view.columns().get(column).name())
                              .toList()));
    }
    // No edge satisfies this placement, so every row is sent to the shard of its slice.
    return new OperatorNode.Sinking(
        new NodeInput(List.of(rows), new Distribution.Scattered(), SortKey.ascending(sink.key())),
        OutboxFormat.buildTable(view.id()),
        null);
  }

  /** Gives a sink that is about to replace another that one's input too. Other graphs stay. */
  static ViewGraph withReplacedInput(ViewGraph graph, Catalog catalog, ViewGraphs others) {
    RelationId id = graph.relation().id();
    if (!(graph.nodes().getLast() instanceof OperatorNode.Sinking node)
        || !(catalog
                .buildOf(id)
                .flatMap(build -> build.predecessorOf(id))
                .map(catalog::get)
                .orElse(null)
            instanceof Relation.View old)) {
      return graph;
    }
    if (catalog.hasMissedRows(old.id())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sink \"%s\" has missed changes; drop it first".formatted(old.name()));
    }
    NodeInput replaced = others.of(old).nodes().getLast().inputs().getFirst();
    return new ViewGraph(
        graph.relation(),
        List.of(new OperatorNode.Sinking(node.input(), node.table(), replaced)),
        graph.output(),
        graph.traits(),
        graph.tags());
  }
}
