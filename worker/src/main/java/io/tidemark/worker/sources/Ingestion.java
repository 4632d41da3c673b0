package io.tidemark.worker.sources;

import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SystemRelations;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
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
    Vector[] row = Batch.vectorsOf(SystemRelations.REJECTIONS.types());
    ((BytesVector) row[0]).add(source.name());
    ((LongVector) row[1]).add(partition);
    ((LongVector) row[2]).add(offset);
    ((BytesVector) row[3]).add(asText(reason));
    ((BytesVector) row[4]).add(asText(new String(payload, StandardCharsets.UTF_8)));
    dataflow.ingest(SystemRelations.REJECTIONS.id(), new Batch(row, 1), _ -> true);
  }

  /** PostgreSQL's text cannot hold NUL. */
  private static String asText(String text) {
    return text.replace('\0', '\uFFFD');
  }
}
