package io.tidemark.dataflow.graph;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Rows on their way from an origin, through a pipeline, to one input of a node.
 *
 * @param atOrigin the traits of the rows before the pipeline
 */
public record Edge(Origin origin, Traits atOrigin, Pipeline pipeline) {
  /** Where an edge starts. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Origin {}

  /** The events of a source, in stage 0. */
  public record Events(RelationId source) implements Origin {}

  /** A user's table, another view, or the rows of an upsert source. */
  public record Stored(RelationId relation) implements Origin {}

  /** One row without columns, which comes once, with the singleton shard. */
  public record Once() implements Origin {}

  /** The rows that fail anywhere in a view, as text with their errors. */
  public record Failures(RelationId view) implements Origin {}

  /** An earlier node of the same view. */
  public record Upstream(int node) implements Origin {}

  public Edge with(UnaryOperator<Pipeline> change) {
    return new Edge(origin, atOrigin, change.apply(pipeline));
  }

  /** Returns whether it reads another view as a query does, which no other column can fail. */
  public boolean readsOnlyItsColumnsIn(Relation reader) {
    return origin instanceof Stored && reader instanceof Relation.View view && view.defersErrors();
  }

  /** Returns the traits of the rows at the end. */
  public Traits traits() {
    return atOrigin.after(pipeline);
  }

  /** Returns whether the rows already are where an input wants them. */
  public boolean satisfies(Distribution wanted) {
    return switch (wanted) {
      case Distribution.ByColumns(List<Integer> columns) ->
          atOrigin
              .placement()
              .equals(
                  new Distribution.ByColumns(columns.stream().map(pipeline::originOf).toList()));
      case Distribution.Scattered _,
          Distribution.Everywhere _,
          Distribution.Funnelled _,
          Distribution.Banded _ ->
          false;
      case Distribution.Unmoved _ -> true;
    };
  }
}
