package io.tidemark.connectors;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions of one source, for all lanes of a worker. No call blocks. Any thread may
 * make any call, but {@link #seek}, {@link #unassign} and {@link #close} may not overlap a poll.
 */
public interface SourceReader extends AutoCloseable {
  /** Stands for no limit on offsets. */
  long UNLIMITED = Long.MAX_VALUE;

  /** Stands for a count or a time that has yet to be found out. */
  long UNKNOWN = Long.MIN_VALUE;

  /**
   * Starts to read a partition at an offset, or goes back to one.
   *
   * @param identity the log that the offset belongs to. No event of another log is ever delivered.
   */
  void seek(String identity, int partition, long offset);

  void unassign(int partition);

  /**
   * Has reading fail where the log has lost an event before these offsets, by partition. Only what
   * is fetched afterwards is checked.
   */
  default void needsAllBefore(long[] offsets) {}

  /** Has it pass over the events that the log has recorded its views to go without. */
  default void leaveOut(OffsetSet offsets) {}

  /** Takes a later definition of its source, with the same options and columns. */
  default void follow(Relation.Source source) {}

  /** Keeps the partition's position from passing an offset, until it is limited anew. */
  void limit(int partition, long endOffset);

  /**
   * Asks for a call whenever a poll may find something new. Returns false if the reader cannot
   * tell, and has to be polled regularly.
   */
  default boolean onArrival(Runnable listener) {
    return false;
  }

  /** Returns whether events come at an even rate, and a poll delivers all that are due and fit. */
  default boolean isSteady() {
    return false;
  }

  /** Says when, by the clock's nanos, the caller wants all that the log then has to be at hand. */
  default void aimAt(long nanos) {}

  /**
   * Delivers up to about {@code maxEvents} events, taking turns among the partitions, and returns
   * how many.
   */
  int poll(int maxEvents, Sink sink);

  /**
   * Returns the offset before which all of the partition's events, and no others, have been
   * delivered, or will be by the polls that are under way. It moves past gaps, aborted transactions
   * and markers.
   */
  long position(int partition);

  /**
   * Returns about how many events the logs have that are not yet delivered, ignoring limits. It is
   * 0 only if there are none, and {@link #UNKNOWN} while a partition without an {@link #obstacle}
   * has not answered since its seek.
   */
  long eventsLeft();

  /** Returns why reading has stopped for good: going on would skip or repeat events. */
  Optional<String> failure();

  /** Returns what kind of failure that is, once there is one. */
  default SourceFailure.Kind failureKind() {
    return SourceFailure.Kind.OTHER;
  }

  /** See {@link SourceFailure#event}. */
  default @Nullable EventOffset failedEvent() {
    return null;
  }

  /** Returns the failure with its kind, or null. */
  default @Nullable SourceFailure typedFailure() {
    return failure()
        .map(message -> new SourceFailure(failureKind(), message, failedEvent()))
        .orElse(null);
  }

  /** Returns why some partition waits although it has events. It goes on once that has passed. */
  default Optional<String> obstacle() {
    return Optional.empty();
  }

  /** Returns whether the obstacle is that this node cannot reach the log, which another may. */
  default boolean isCutOff() {
    return false;
  }

  @Override
  void close();

  /**
   * Where an event lies.
   *
   * @param recordMillis its record's time. It is negative if there is none, and may be so unless
   *     the sink {@linkplain Sink#judgesTimes judges times}.
   */
  record Position(int partition, long offset, long recordMillis) {
    public Position(int partition, long offset) {
      this(partition, offset, -1);
    }
  }

  /** Takes what a poll delivers. */
  interface Sink {
    /** Returns the sink for the events of one of the stream's relations. */
    default Sink into(RelationId relation) {
      return this;
    }

    /**
     * Takes events of any partitions, with one vector for each of the source's columns. Those of an
     * upsert source have more; see {@link io.tidemark.plan.catalog.Upserts}.
     */
    void events(Batch events);

    /** Does the same, given where each row's event lies. */
    default void events(Batch events, IntFunction<Position> positions) {
      events(events);
    }

    /**
     * Returns whether it asks for all rows' positions, and not only for those of rows that fail.
     */
    default boolean judgesTimes() {
      return false;
    }

    /**
     * Hears that the poll's next rows will be a partition's, up to an offset. Polls that overlap
     * make these calls in the order of each partition's offsets, and before its position moves.
     */
    default void claimed(int partition, long lastOffset) {}

    /** Returns after how many bytes of events a poll should end. */
    default int maxBytes() {
      return Integer.MAX_VALUE;
    }

    /** Returns what the source made of an event when it first read it, which a replay keeps to. */
    default RejectedOffsets.Verdict verdictOn(int partition, long offset) {
      return RejectedOffsets.Verdict.UNKNOWN;
    }

    /** Returns whether that verdict is known to be an acceptance for all of a stretch. */
    default boolean hasAccepted(int partition, long from, long to) {
      return false;
    }

    /** Returns whether it gets only events that the source has read before. */
    default boolean isReplay() {
      return false;
    }

    void rejected(int partition, long offset, String reason, byte[] payload);
  }
}
