package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.plan.SortKey;
import io.tidemark.types.SqlType;
import java.util.List;

/**
 * One input of a node: the union of some edges, brought to the shards that it asks for.
 *
 * @param key the columns that each encoded row starts with, of which those of the placement lead
 */
public record NodeInput(List<Edge> edges, Distribution placement, List<SortKey> key) {
  public NodeInput(List<Edge> edges, Distribution placement) {
    this(edges, placement, SortKey.ascending(placement.shardColumns()));
  }

  public List<SqlType> types() {
    return edges.getFirst().pipeline().types();
  }

  /** Returns the traits of the rows once they have arrived. */
  public Traits traits() {
    return new Traits(
        placement,
        edges.size() == 1 ? edges.getFirst().traits().uniqueKey() : null,
        edges.stream().anyMatch(edge -> edge.atOrigin().retractable()));
  }

  /** Returns whether no row needs to move. */
  public boolean isInPlace() {
    return edges.stream().allMatch(edge -> edge.satisfies(placement));
  }
}
