package io.tidemark.connectors.kafka;

import io.tidemark.plan.EventOffset;
import io.tidemark.plan.SourceFailure;
import org.jspecify.annotations.Nullable;

/** Says why reading cannot go on without skipping or repeating events. */
final class UnreadableLog extends Exception {
  final SourceFailure.Kind kind;

  /** See {@link SourceFailure#event}. */
  final transient @Nullable EventOffset event;

  UnreadableLog(String reason) {
    this(SourceFailure.Kind.OTHER, reason);
  }

  UnreadableLog(SourceFailure.Kind kind, String reason) {
    super(reason);
    this.kind = kind;
    event = null;
  }

  /** The reason completes "the event at offset 7 …". */
  UnreadableLog(EventOffset event, String reason) {
    super("the event at offset " + event.offset() + " " + reason);
    kind = SourceFailure.Kind.OTHER;
    this.event = event;
  }

  UnreadableLog(String reason, Throwable cause) {
    super(reason, cause);
    kind = cause instanceof UnreadableLog inner ? inner.kind : SourceFailure.Kind.OTHER;
    event = cause instanceof UnreadableLog inner ? inner.event : null;
  }

  static UnreadableLog truncated(long toOffset, long readOffset) {
    return new UnreadableLog(
        SourceFailure.Kind.TRUNCATED,
        "the log was truncated to offset %d after it had been read up to %d"
            .formatted(toOffset, readOffset));
  }

  UnreadableLog inPartition(int partition) {
    return new UnreadableLog("in partition " + partition + ", " + getMessage(), this);
  }
}
