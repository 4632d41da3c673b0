package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Rows on their way from an origin, through a pipeline, to one input of a node.
 *
 * @param placement where the origin's rows are
 * @param retractable whether rows may have negative weights
 */
public record Edge(Origin origin, Placement placement, boolean retractable, Pipeline pipeline) {
  /** Where an edge starts. */
  public sealed interface Origin {}

  /** The events of a source, in stage 0. */
  public record Events(RelationId source) implements Origin {}

  /** A user's table or another view. */
  public record Stored(RelationId relation) implements Origin {}

  /** One row without columns, which comes once, with the singleton shard. */
  public record Once() implements Origin {}

  /** An earlier node of the same view. */
  public record Upstream(int node) implements Origin {}

  Edge with(UnaryOperator<Pipeline> change) {
    return new Edge(origin, placement, retractable, change.apply(pipeline));
  }

  /** Returns whether the rows already are where an input wants them. */
  public boolean satisfies(Placement wanted) {
    return wanted instanceof Placement.ByColumns(List<Integer> columns)
        && placement.equals(
            new Placement.ByColumns(columns.stream().map(pipeline::originOf).toList()));
  }
}
