package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.Pipeline;
import java.util.List;

/** Which shard holds each row of a stream. */
public sealed interface Placement {

  /** The shard that these columns hash to, which for no columns is the singleton shard. */
  record ByColumns(List<Integer> columns) implements Placement {}

  /** No columns tell the shard. An input that asks for this is spread by its whole rows. */
  record Scattered() implements Placement {}

  static Placement singleton() {
    return new ByColumns(List.of());
  }

  /** Returns the columns that pick a row's shard, or none. */
  default List<Integer> shardColumns() {
    return this instanceof ByColumns(List<Integer> columns) ? columns : List.of();
  }

  /** Returns where the rows are after they passed a pipeline. */
  default Placement after(Pipeline pipeline) {
    if (this instanceof ByColumns(List<Integer> columns)) {
      List<Integer> copies = pipeline.copiesOf(columns);
      if (copies.size() == columns.size()) {
        return new ByColumns(copies);
      }
    }
    return new Scattered();
  }
}
