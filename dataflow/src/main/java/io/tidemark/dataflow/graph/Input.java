package io.tidemark.dataflow.graph;

import io.tidemark.types.SqlType;
import java.util.List;

/** One input of a node: the union of some edges, brought to the shards that it asks for. */
public record Input(List<Edge> edges, Placement placement) {
  public List<SqlType> types() {
    return edges.getFirst().pipeline().types();
  }

  public boolean retractable() {
    return edges.stream().anyMatch(Edge::retractable);
  }
}
