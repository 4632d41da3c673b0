package io.tidemark.worker.sources;

import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.Rejections;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SystemRelations;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;

/**
 * Hands a reader's events to some of the views.
 *
 * @param recordsRejections false for a replay, whose bad events the live reader has recorded
 */
record Ingestion(
    Dataflow dataflow,
    Relation.Source source,
    Predicate<RelationId> views,
    boolean recordsRejections)
    implements SourceReader.Sink {
  @Override
  public void events(Batch events) {
    dataflow.ingest(source.id(), events, views);
  }

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    if (!recordsRejections) {
      return;
    }
    String text = new String(payload, StandardCharsets.UTF_8);
    Batch row = Rejections.row(source.name(), partition, offset, reason, text);
    dataflow.ingest(SystemRelations.REJECTIONS.id(), row, _ -> true);
  }
}
