package io.tidemark.router;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.TailDoubt;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.WatermarkProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until all later queries see an event. A source's offsets may be past the event's because
 * they belong to an earlier topic of that name or to a tail that the log has lost, so the leader
 * gets time to see the source's own log after the call. It belongs to the client's loop.
 */
final class OffsetWait {
  private static final Duration BETWEEN_WAKE_UPS = Duration.ofMillis(50);

  /** How long one leader gets to see the topic, once the offsets are past the event's. */
  private static final Duration TIME_TO_NOTICE = Duration.ofSeconds(3);

  private final Visibility visibility;
  private final WakeUp wakeUp;
  private final Loop loop;
  private final Clock clock;

  private final AwaitedSource awaited;
  private final int partition;
  private final long offset;
  private boolean awaitsSign;
  private long awaitedGeneration;
  private long awaitedNanos;

  /** The source's watermark once it had read the event. */
  private @Nullable Long dueMicros;

  OffsetWait(
      Visibility visibility,
      WakeUp wakeUp,
      Loop loop,
      Clock clock,
      String source,
      int partition,
      long offset,
      Duration age) {
    this.visibility = visibility;
    this.wakeUp = wakeUp;
    this.loop = loop;
    this.clock = clock;

    awaited = new AwaitedSource(source, clock.nanos() - age.toNanos());
    this.partition = partition;
    this.offset = offset;
  }

  /** Cancel the result to stop waiting. */
  CompletableFuture<Void> start() {
    CompletableFuture<Void> result = visibility.await(this::isOver, null);
    loop.execute(() -> keepAwake(result));
    return result;
  }

  /** The sign comes with an epoch, which a resting cluster has to be asked for. */
  private void keepAwake(CompletableFuture<Void> result) {
    if (awaitsSign && !result.isDone()) {
      wakeUp.askIfDue();
      loop.schedule(BETWEEN_WAKE_UPS, () -> keepAwake(result));
    }
  }

  private boolean isOver(EpochSnapshot epoch) {
    Relation.Source read = awaited.in(epoch);
    String source = read.name();
    if (SlotOptions.areIn(read)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "source \"%s\" reads PostgreSQL; use wait_for_lsn()".formatted(source));
    }

    if (!epoch.contains(read.id(), partition, offset)) {
      requireRunning(read, epoch);
      return false;
    }
    String stopped = epoch.committed().stoppedSources().get(read.id());
    if (stopped != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "source \"%s\" has stopped, and may have read another event at that offset: %s"
              .formatted(source, SourceFailure.fromStored(stopped).messageFor(read)));
    }
    SourceProgress now = requireNonNull(epoch.sources().get(read.id()));
    TailDoubt doubt = now.connector().doubtAbout(partition);
    if (doubt == TailDoubt.TRUNCATED) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "source \"%s\" may have read another event at that offset: the log of partition %d seems to have been truncated since"
              .formatted(source, partition));
    }
    long generation = epoch.committed().stamp().generation();
    if (!awaitsSign || generation != awaitedGeneration) {
      awaitsSign = true;
      awaitedGeneration = generation;
      awaitedNanos = clock.nanos();
    }
    WatermarkProgress watermark = epoch.committed().watermarkOf(read.id());
    // A partition that is found meanwhile holds the watermark back.
    long expected = watermark.expectedMicros();
    dueMicros = Math.min(expected, requireNonNullElse(dueMicros, expected));
    if (doubt == null
        && awaited.wasCalledBefore(now.sightedMillis())
        && watermark.dueMicros() >= dueMicros) {
      return watermark.micros() >= dueMicros;
    }
    if (clock.nanos() - awaitedNanos > TIME_TO_NOTICE.toNanos()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the topic of source \"%s\" cannot be reached, so the offset that was read may be of an earlier topic of that name, or of a former leader; try again once it answers"
              .formatted(source));
    }
    return false;
  }

  /** An epoch that began before the call may not know of a RESUME that came before it. */
  private void requireRunning(Relation.Source source, EpochSnapshot epoch) {
    String stopped = epoch.committed().stoppedSources().get(source.id());
    if (stopped != null && awaited.wasCalledBefore(epoch.committed().timeMicros() / 1000)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "source \"%s\" has stopped before that offset: %s"
              .formatted(source.name(), SourceFailure.fromStored(stopped).messageFor(source)));
    }
  }
}
