package io.tidemark.worker.sources;

import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.catalog.Rejections;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SourceStream;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.EventNotes;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Hands a reader's events to some of the views.
 *
 * @param relation the one of the stream's that gets the events
 * @param roomBytes how much the views may make of one poll's events
 */
record Ingestion(
    Dataflow dataflow,
    SourceStream stream,
    Relation relation,
    Predicate<RelationId> views,
    Role role,
    long roomBytes)
    implements SourceReader.Sink {
  /** Whose events they are. */
  sealed interface Role {}

  /** Those of the live reader, which some new views will read again for themselves. */
  record Live(RejectionLedger ledger, List<Replays.Group> replaying) implements Role {}

  /** Those of some new views, whose bad events the live reader has recorded. */
  record Replaying(RejectionLedger ledger, SequencedSet<RelationId> readers) implements Role {}

  Ingestion(
      Dataflow dataflow,
      SourceStream stream,
      Predicate<RelationId> views,
      Role role,
      long roomBytes) {
    this(dataflow, stream, stream.source(), views, role, roomBytes);
  }

  Relation.Source source() {
    return stream.source();
  }

  @Override
  public Ingestion into(RelationId id) {
    if (id.equals(relation.id())) {
      return this;
    }
    Relation fed =
        stream.relations().stream()
            .filter(each -> each.id().equals(id))
            .findAny()
            .orElseThrow(() ->
                new InvariantViolation(
                    "source %s does not feed %s".formatted(source().name(), id)));
    return new Ingestion(dataflow, stream, fed, views, role, roomBytes);
  }

  /** Returns the same for fewer views. */
  Ingestion only(Predicate<RelationId> some) {
    return new Ingestion(dataflow, stream, relation, views.and(some), role, roomBytes);
  }

  /** Returns how many of the events that are wanted certainly fit the room. */
  int maxEvents(long wanted) {
    return (int) Math.min(wanted, cost().rowsIn(roomBytes));
  }

  @Override
  public int maxBytes() {
    return cost().bytesIn(roomBytes);
  }

  /** A replay's batches must not shrink for what the live views could make of them. */
  private RowCost cost() {
    return role instanceof Replaying replay
        ? dataflow.costOf(relation.id(), replay.readers())
        : dataflow.costOf(relation.id());
  }

  @Override
  public void events(Batch events) {
    dataflow.ingest(relation.id(), events, views);
  }

  @Override
  public void events(Batch events, IntFunction<SourceReader.Position> positions) {
    dataflow.ingest(relation.id(), events, views, row -> nameOf(positions.apply(row)));
  }

  private String nameOf(SourceReader.Position event) {
    return EventNotes.nameOf(source().name(), event.partition(), event.offset());
  }

  @Override
  public RejectedOffsets.Verdict verdictOn(int partition, long offset) {
    return role instanceof Replaying(RejectionLedger ledger, SequencedSet<RelationId> readers)
        ? ledger.judging(readers.getFirst()).verdictOn(partition, offset)
        : RejectedOffsets.Verdict.UNKNOWN;
  }

  @Override
  public boolean hasAccepted(int partition, long from, long to) {
    return role instanceof Replaying(RejectionLedger ledger, SequencedSet<RelationId> readers)
        && ledger.judging(readers.getFirst()).acceptsAll(partition, from, to);
  }

  @Override
  public boolean isReplay() {
    return role instanceof Replaying;
  }

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    switch (role) {
      case Replaying(RejectionLedger ledger, SequencedSet<RelationId> readers) ->
          ledger.addReplayed(readers, partition, offset);
      case Live(RejectionLedger ledger, List<Replays.Group> replaying) -> {
        ledger.addLive(partition, offset, replaying);
        dataflow.reject(
            stream.id(), Rejections.row(source().name(), partition, offset, reason, payload));
      }
    }
  }
}
