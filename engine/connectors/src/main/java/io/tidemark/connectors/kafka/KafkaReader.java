package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.gaps.GapRule;
import io.tidemark.connectors.records.Decoders;
import io.tidemark.connectors.records.ErrorPolicy;
import io.tidemark.connectors.records.SourceFormat;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions of a topic. Its link's thread fetches batches, and the lanes that poll take
 * turns to cut slices from them. Only the cutting is serial within a partition, and the decoding of
 * a source that stops at bad events, so one partition can keep several lanes busy.
 */
final class KafkaReader implements TopicReader {
  /** A poll ends once it has unpacked this much, however few events that is. */
  private static final int BYTES_PER_POLL = 1 << 20;

  private final SourceFormat.Widths widths;
  private final RelationId relation;
  private final String topic;
  private final Partitions partitions;
  private final Fetcher fetcher;
  private final TopicLink link;
  private final AtomicBoolean closed = new AtomicBoolean();
  private final FetchBudget budget;
  private final Decoders decoders;
  private final ErrorPolicy errors;

  private volatile long[] committedOffsets = {};

  /** By lane, so that a slicer's arrays stay in one core's cache. */
  private final Map<Thread, Slicer> slicers = new ConcurrentHashMap<>();

  KafkaReader(
      RelationId relation,
      TopicLink link,
      Decoders decoders,
      ErrorPolicy errors,
      SourceFormat.Widths widths,
      FetchBudget budget,
      GapRule.Options gaps,
      ArchiveFeed.@Nullable Archive archive,
      SourceType.Surroundings surroundings) {
    this.relation = relation;
    this.decoders = decoders;
    this.errors = errors;
    this.widths = widths;
    this.budget = budget;
    Clock clock = surroundings.clock();
    topic = link.topic();
    partitions = new Partitions(budget, clock, link::wakeUp);
    fetcher = new Fetcher(link, partitions, budget, gaps, archive, clock);

    this.link = link;
    budget.countReaders(1);
    link.start(fetcher::step);
  }

  @Override
  public void seek(String identity, int partition, long offset) {
    partitions.seek(identity, partition, offset);
  }

  @Override
  public void unassign(int partition) {
    partitions.remove(partition);
  }

  @Override
  public void limit(int partition, long endOffset) {
    partitions.limit(partition, endOffset);
  }

  @Override
  public void needs(NeededRecords deletes) {
    fetcher.needs(deletes);
    if (deletes.cleared() != null && !deletes.cleared().isEmpty()) {
      link.wakeUp();
    }
  }

  @Override
  public void watch(LogHoles known, long[] committed) {
    fetcher.holes().watch(known, committed);
    committedOffsets = committed;
  }

  @Override
  public GapReport gaps() {
    return partitions.gaps(committedOffsets);
  }

  @Override
  public LogHoles holes() {
    LogHoles found = fetcher.holes().all().noting(widths.notes().get());
    return widths.droppedLargeValues().getAsBoolean()
        ? found.plus(LogHoles.OF_LARGE_VALUES)
        : found;
  }

  @Override
  public List<UnfilledColumn> takeUnfilled() {
    return widths.unfilled().get();
  }

  @Override
  public void needsAllBefore(long[] offsets) {
    fetcher.needsAllBefore(offsets);
  }

  @Override
  public void expectBefore(Places places) {
    fetcher.expectBefore(places);
  }

  @Override
  public boolean onArrival(Runnable listener) {
    partitions.onArrival(listener);
    return true;
  }

  @Override
  public void aimAt(long nanos) {
    fetcher.aimAt(nanos);
  }

  @Override
  public int poll(int maxEvents, Sink sink) {
    if (sink.isReplay()) {
      fetcher.noteReplay();
    }
    if (!partitions.review()) {
      return 0;
    }

    Slicer slicer =
        slicers.computeIfAbsent(Thread.currentThread(), _ -> new Slicer(budget, decoders, errors));
    try {
      slicer.positions.begin(sink.into(relation));
      return deliver(slicer, maxEvents, sink);
    } finally {
      // The decoder's columns have grown to the size of a large record, or have been cut short.
      if (slicer.release() || slicer.positions.hasWithheld()) {
        slicers.remove(Thread.currentThread());
      }
    }
  }

  private int deliver(Slicer slicer, int maxEvents, Sink sink) {
    int count = 0;
    int rows = 0;
    int maxBytes = Math.min(BYTES_PER_POLL, sink.maxBytes());
    for (int bytes = 0; count < maxEvents && bytes < maxBytes; bytes += slicer.bytes) {
      Slicer.Order order = partitions.checkOut();
      if (order == null) {
        break;
      }
      try {
        slicer.cut(order, maxEvents - count, maxBytes);
        if (!pass(order, slicer, sink)) {
          break;
        }
      } catch (UnreadableLog e) {
        partitions.fail(e.inPartition(order.partition().index));
        break;
      }
      count += slicer.count;
      rows = slicer.decoder().size();
    }
    int passed = rows;
    slicer
        .decoder()
        .flush(all -> {
          if (passed > 0) {
            slicer.positions.events(widths.cutSpaces().apply(cutTo(passed, all)));
          }
        });
    return count;
  }

  /** Decodes a slice and moves its partition past it, or returns false if it is taken back. */
  private boolean pass(Slicer.Order order, Slicer slicer, Sink sink) throws UnreadableLog {
    int partition = order.partition().index;
    slicer.positions.setTentative(slicer.isTentative);
    if (slicer.isTentative) {
      slicer.decode(order, holes().in(partition), slicer.positions);
      if (slicer.positions.hasWithheld()) {
        partitions.takeBack(order, slicer);
        return false;
      }
    }
    if (slicer.count > 0) {
      sink.claimed(partition, slicer.lastOffset);
    }
    partitions.checkIn(order, slicer);
    if (!slicer.isTentative) {
      slicer.decode(order, holes().in(partition), slicer.positions);
    }
    return true;
  }

  /** Leaves out the rows of a slice that was taken back, which are the last. */
  private static Batch cutTo(int size, Batch rows) {
    if (size == rows.size()) {
      return rows;
    }
    for (Vector column : rows.columns()) {
      column.size = size;
    }
    return new Batch(rows.columns(), size);
  }

  @Override
  public long position(int partition) {
    synchronized (partitions) {
      return partitions.get(partition).position();
    }
  }

  @Override
  public int mark(int partition) {
    synchronized (partitions) {
      return partitions.get(partition).mark();
    }
  }

  @Override
  public long tailPrint(int partition) {
    synchronized (partitions) {
      return partitions.get(partition).print.packed();
    }
  }

  @Override
  public long lastRecord(int partition) {
    synchronized (partitions) {
      return partitions.get(partition).print.last().packed();
    }
  }

  @Override
  public void expect(int partition, int mark) {
    synchronized (partitions) {
      partitions.get(partition).expect(mark);
    }
  }

  @Override
  public long eventsLeft() {
    return partitions.eventsLeft();
  }

  @Override
  public Optional<String> failure() {
    return partitions
        .failure()
        .map(cause -> "cannot read topic \"" + topic + "\": " + cause.getMessage());
  }

  @Override
  public SourceFailure.Kind failureKind() {
    return partitions.failure().map(cause -> cause.kind).orElse(SourceFailure.Kind.OTHER);
  }

  @Override
  public @Nullable EventOffset failedEvent() {
    return partitions.failure().map(cause -> cause.event).orElse(null);
  }

  @Override
  public Optional<String> obstacle() {
    return partitions.obstacle();
  }

  @Override
  public boolean isCutOff() {
    return partitions.isCutOff();
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      partitions.clear();
      link.close();
      budget.countReaders(-1);
    }
  }
}
