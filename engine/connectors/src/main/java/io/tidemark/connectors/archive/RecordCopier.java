package io.tidemark.connectors.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.records.RawRecord;
import io.tidemark.connectors.records.SchemaCopier;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.Batch;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stretch of a partition from the topic into a file. It holds nothing between two files:
 * until then the records wait in Kafka. One thread uses it at a time, and its calls block.
 */
final class RecordCopier implements SourceReader.Sink, AutoCloseable {
  private static final int EVENTS_PER_POLL = 4096;
  private static final long PAUSE_MILLIS = 50;

  /** A log that has lost its end gives neither records nor an error. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  private final ArchivedTopic topic;
  private final Clock clock;
  private final Semaphore arrivals = new Semaphore(0);
  private final @Nullable SchemaCopier schemas;
  private @Nullable TopicReader reader;
  private @Nullable Job job;

  /**
   * The records up to an offset.
   *
   * @param isThinned whether compaction had removed some
   */
  record Copy(FileDraft draft, long next, int mark, boolean isThinned) {}

  /** An offset, with its {@link TopicReader#mark}. */
  record Place(int partition, long offset, int mark) {}

  /** One read, up to an offset or until it has enough. */
  private record Job(
      long end, Consumer<RawRecord> visitor, LongConsumer tooLarge, BooleanSupplier hasEnough) {}

  RecordCopier(ArchivedTopic topic, Clock clock) {
    this.topic = topic;
    this.clock = clock;
    schemas = topic.schemas();
  }

  /**
   * Copies from a place up to the committed offset, or less. It throws if it cannot get anywhere.
   */
  Copy copy(ArchiveOrder order, Place from, int mostBytes) {
    FileDraft filled =
        new FileDraft(
            from.partition,
            nowMillis(order),
            requireNonNull(ArchiveOptions.of(order.source())).compression());
    if (from.offset == order.offsets()[from.partition]) {
      return new Copy(filled, from.offset, from.mark, false);
    }
    job =
        new Job(
            order.offsets()[from.partition],
            record -> {
              filled.add(record);
              if (schemas != null) {
                schemas.note(record);
              }
            },
            filled::addTooLarge,
            () -> filled.isFull(mostBytes));
    try {
      Place whole = read(order, from, true);
      Place end = whole != null ? whole : requireNonNull(read(order, from, false));
      if (schemas != null) {
        schemas.copyNoted();
      }
      return new Copy(filled, end.offset, end.mark, whole == null);
    } finally {
      job = null;
    }
  }

  /**
   * Lends out the records that the topic has between two offsets, as a file would give them, and
   * returns how far it has come. It throws if it cannot get anywhere.
   */
  Place visit(
      ArchiveOrder order,
      int partition,
      long from,
      long to,
      Consumer<RawRecord> visitor,
      BooleanSupplier hasEnough) {
    RawRecord blank = new RawRecord();
    blank.timeMillis = RecordBatch.NO_TIMESTAMP;
    blank.keyLength = -1;
    blank.valueLength = -1;
    job =
        new Job(
            to,
            visitor,
            offset -> {
              blank.offset = offset;
              visitor.accept(blank);
            },
            hasEnough);
    try {
      return requireNonNull(read(order, new Place(partition, from, TopicReader.NO_MARK), false));
    } finally {
      job = null;
    }
  }

  /** Returns where it has come to, or null if it needs all records and the next is gone. */
  private @Nullable Place read(ArchiveOrder order, Place from, boolean needsAll) {
    TopicReader open = reader == null ? open() : reader;
    int partition = from.partition;
    long end = requireNonNull(job).end;
    open.needsAllBefore(needsAll ? order.offsets() : new long[0]);
    open.expectBefore(
        new SourceMonitor.Places(
            order.offsets(), TopicState.of(order.connector()).inTopicOf(order.source()).marks()));
    open.seek(order.identity(), partition, from.offset);
    open.expect(partition, from.mark);
    open.limit(partition, end);
    String trouble = null;
    long movedNanos = clock.nanos();
    while (trouble == null
        && open.position(partition) < end
        && !requireNonNull(job).hasEnough.getAsBoolean()) {
      if (open.poll(EVENTS_PER_POLL, this) > 0) {
        movedNanos = clock.nanos();
      } else if (clock.nanos() - movedNanos > PATIENCE_NANOS) {
        trouble =
            "partition %d gives no record after offset %d"
                .formatted(partition, open.position(partition));
      } else if (open.position(partition) < end) {
        trouble = open.failure().or(open::obstacle).orElse(null);
        var _ =
            Uninterruptibles.tryAcquireUninterruptibly(
                arrivals, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        arrivals.drainPermits();
      }
    }
    Place next = new Place(partition, open.position(partition), open.mark(partition));
    open.unassign(partition);
    SourceFailure.Kind kind = open.failureKind();
    if (open.failure().isPresent()) {
      close();
    }
    if (next.offset > from.offset || trouble == null) {
      return next;
    } else if (kind == SourceFailure.Kind.HISTORY_GONE) {
      return null;
    }
    throw kind == SourceFailure.Kind.TRUNCATED
        ? ObjectStoreFailure.unreadable(
            trouble
                + "; set another url, since this archive may have records that the topic has lost")
        : new ObjectStoreFailure(trouble, true);
  }

  long nowMillis(ArchiveOrder order) {
    return order.latestMillis(clock.wallMillis());
  }

  private TopicReader open() {
    TopicReader opened = topic.open((_, record) -> requireNonNull(job).visitor.accept(record));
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
    requireNonNull(job).tooLarge.accept(offset);
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
