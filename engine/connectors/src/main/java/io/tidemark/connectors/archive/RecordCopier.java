package io.tidemark.connectors.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.records.SchemaCopier;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.Batch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stretch of a partition from the topic into a file. It holds nothing between two files:
 * until then the records wait in Kafka. One thread uses it at a time, and its calls block.
 */
final class RecordCopier implements SourceReader.Sink, AutoCloseable {
  private static final int EVENTS_PER_POLL = 4096;
  private static final long PAUSE_MILLIS = 50;

  private final ArchivedTopic topic;
  private final Clock clock;
  private final Semaphore arrivals = new Semaphore(0);
  private final @Nullable SchemaCopier schemas;
  private @Nullable TopicReader reader;
  private @Nullable FileDraft draft;

  /**
   * The records up to an offset.
   *
   * @param isThinned whether compaction had removed some
   */
  record Copy(FileDraft draft, long next, boolean isThinned) {}

  RecordCopier(ArchivedTopic topic, Clock clock) {
    this.topic = topic;
    this.clock = clock;
    schemas = topic.schemas();
  }

  /**
   * Copies from an offset up to the committed one, or less. It throws if it cannot get anywhere.
   */
  Copy copy(ArchiveOrder order, int partition, long from, int mostBytes) {
    FileDraft filled = new FileDraft(partition, clock.wallMillis());
    if (from == order.offsets()[partition]) {
      return new Copy(filled, from, false);
    }
    draft = filled;
    try {
      long next = read(order, partition, from, mostBytes, true);
      Copy copy =
          next >= 0
              ? new Copy(filled, next, false)
              : new Copy(filled, read(order, partition, from, mostBytes, false), true);
      if (schemas != null) {
        schemas.copyNoted();
      }
      return copy;
    } finally {
      draft = null;
    }
  }

  /** Returns the offset that it has come to, or -1 if it needs all records and the next is gone. */
  private long read(ArchiveOrder order, int partition, long from, int mostBytes, boolean needsAll) {
    TopicReader open = reader == null ? open() : reader;
    long end = order.offsets()[partition];
    open.needsAllBefore(needsAll ? order.offsets() : new long[0]);
    open.expectBefore(
        new SourceMonitor.Places(
            order.offsets(), TopicState.of(order.connector()).inTopicOf(order.source()).marks()));
    open.seek(order.identity(), partition, from);
    open.limit(partition, end);
    String trouble = null;
    while (trouble == null
        && open.position(partition) < end
        && !requireNonNull(draft).isFull(mostBytes)) {
      if (open.poll(EVENTS_PER_POLL, this) == 0 && open.position(partition) < end) {
        trouble = open.failure().or(open::obstacle).orElse(null);
        var _ =
            Uninterruptibles.tryAcquireUninterruptibly(
                arrivals, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        arrivals.drainPermits();
      }
    }
    long next = open.position(partition);
    open.unassign(partition);
    SourceFailure.Kind kind = open.failureKind();
    if (open.failure().isPresent()) {
      close();
    }
    if (next > from || trouble == null) {
      return next;
    } else if (kind == SourceFailure.Kind.HISTORY_GONE) {
      return -1;
    }
    throw kind == SourceFailure.Kind.TRUNCATED
        ? ObjectStoreFailure.loss(trouble)
        : new ObjectStoreFailure(trouble, true);
  }

  private TopicReader open() {
    TopicReader opened =
        topic.open((_, record) -> {
          requireNonNull(draft).add(record);
          if (schemas != null) {
            schemas.note(record);
          }
        });
    var _ = opened.onArrival(arrivals::release);
    reader = opened;
    return opened;
  }

  @Override
  public void events(Batch events) {}

  @Override
  public boolean isReplay() {
    return true;
  }

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    requireNonNull(draft).addTooLarge(offset);
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
