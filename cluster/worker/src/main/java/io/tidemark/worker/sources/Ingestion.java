package io.tidemark.worker.sources;

import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.Rejections;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SystemRelations;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Hands a reader's events to some of the views.
 *
 * @param recordsRejections false for a replay, whose bad events the live reader has recorded
 * @param roomBytes how much the views may make of one poll's events
 */
record Ingestion(
    Dataflow dataflow,
    Relation.Source source,
    Predicate<RelationId> views,
    boolean recordsRejections,
    long roomBytes)
    implements SourceReader.Sink {
  /** Returns how many of the events that are wanted certainly fit the room. */
  int maxEvents(long wanted) {
    return (int) Math.min(wanted, dataflow.costOf(source.id()).rowsIn(roomBytes));
  }

  @Override
  public int maxBytes() {
    return dataflow.costOf(source.id()).bytesIn(roomBytes);
  }

  @Override
  public void events(Batch events) {
    dataflow.ingest(source.id(), events, views);
  }

  @Override
  public void events(Batch events, IntFunction<SourceReader.Position> positions) {
    dataflow.ingest(source.id(), events, views, row -> nameOf(positions.apply(row)));
  }

  private String nameOf(SourceReader.Position event) {
    return "source %s, partition %d, offset %d"
        .formatted(source.name(), event.partition(), event.offset());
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
