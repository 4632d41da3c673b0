package io.tidemark.connectors.kafka.batch;

import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.SourceFailure;
import org.jspecify.annotations.Nullable;

/** Says why reading cannot go on without skipping or repeating events. */
public final class UnreadableLog extends Exception {
  public final SourceFailure.Kind kind;

  /** See {@link SourceFailure#event}. */
  public final transient @Nullable EventOffset event;

  public UnreadableLog(String reason) {
    this(SourceFailure.Kind.OTHER, reason);
  }

  public UnreadableLog(SourceFailure.Kind kind, String reason) {
    super(reason);
    this.kind = kind;
    event = null;
  }

  /** The reason completes "the event at offset 7 …". */
  public UnreadableLog(EventOffset event, String reason) {
    super("the event at offset " + event.offset() + " " + reason);
    kind = SourceFailure.Kind.OTHER;
    this.event = event;
  }

  public UnreadableLog(String reason, Throwable cause) {
    super(reason, cause);
    kind = cause instanceof UnreadableLog inner ? inner.kind : SourceFailure.Kind.OTHER;
    event = cause instanceof UnreadableLog inner ? inner.event : null;
  }

  public static UnreadableLog truncated(long toOffset, long readOffset) {
    return new UnreadableLog(
        SourceFailure.Kind.TRUNCATED,
        "the log was truncated to offset %d after it had been read up to %d"
            .formatted(toOffset, readOffset));
  }

  public UnreadableLog inPartition(int partition) {
    return new UnreadableLog("in partition " + partition + ", " + getMessage(), this);
  }
}
