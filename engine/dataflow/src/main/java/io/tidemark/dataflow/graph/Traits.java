package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.pipeline.Pipeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a stream of rows.
 *
 * @param uniqueKey columns in which no two rows are equal, or null if none are known. That holds
 *     only between bursts: a row's new form may pass while its old one waits to be retracted.
 * @param retractable whether rows may have negative weights
 */
public record Traits(
    Distribution placement, @Nullable List<Integer> uniqueKey, boolean retractable) {
  /** Returns the traits of the rows once they have passed a pipeline. */
  public Traits after(Pipeline pipeline) {
    List<Integer> shardKey = copies(placement.shardColumns(), pipeline);
    return new Traits(
        placement instanceof Distribution.ByColumns && shardKey != null
            ? new Distribution.ByColumns(shardKey)
            : new Distribution.Scattered(),
        uniqueKey == null ? null : copies(uniqueKey, pipeline),
        retractable);
  }

  private static @Nullable List<Integer> copies(List<Integer> columns, Pipeline pipeline) {
    List<Integer> copies = pipeline.copiesOf(columns);
    return copies.size() == columns.size() ? copies : null;
  }
}
