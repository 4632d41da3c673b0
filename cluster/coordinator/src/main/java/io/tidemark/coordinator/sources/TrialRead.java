package io.tidemark.coordinator.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.ReaderMemory;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.standard.ProgressParts;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.types.Batch;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether a stopped source could go on, by opening a reader as a worker would. */
public final class TrialRead implements SourceReader.Sink, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TrialRead.class);

  private final SourceReader reader;
  private final long[] starts;
  private final int[] partitions;

  TrialRead(
      Connectors connectors,
      Relation.Source source,
      String identity,
      long[] starts,
      ReaderOrders orders,
      IntPredicate tried) {
    this.starts = starts;
    partitions = IntStream.range(0, starts.length).filter(tried).toArray();
    reader = connectors.reader(source, new BitSet());
    ReaderMemory memory = ProgressParts.memoryFor(orders);
    memory.follow(orders, starts);
    memory.opened(reader);
    for (int partition : partitions) {
      memory.moved(partition, orders);
      reader.seek(identity, partition, starts[partition]);
      memory.sought(partition);
      reader.limit(partition, starts[partition] + 1);
    }
  }

  /**
   * Reads a little more, and returns whether it has failed or waits, or has passed the next record
   * of each tried partition that has one before these ends.
   */
  boolean isOver(long[] ends) {
    boolean answered = reader.eventsLeft() != SourceReader.UNKNOWN;
    var _ = reader.poll(starts.length, this);
    return failure() != null
        || reader.obstacle().isPresent()
        || (answered
            && IntStream.of(partitions)
                .filter(p -> p < ends.length)
                .allMatch(p -> reader.position(p) >= Math.min(ends[p], starts[p] + 1)));
  }

  /** Returns whether every partition's log has answered a fetch. It decodes no record. */
  boolean hasAnswers() {
    var _ = reader.poll(0, this);
    // The count does not wait for a partition with an obstacle, which may come or go meanwhile.
    return obstacle() == null && reader.eventsLeft() != SourceReader.UNKNOWN && obstacle() == null;
  }

  @Nullable String obstacle() {
    return reader.obstacle().orElse(null);
  }

  @Nullable SourceFailure failure() {
    return reader.typedFailure();
  }

  @Override
  public void events(Batch events) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}

  @Override
  public void close() {
    try {
      reader.close();
    } catch (RuntimeException e) {
      LOG.error("The reader of a trial has failed to close", e);
    }
  }
}
