package io.tidemark.connectors.kafka;

import io.tidemark.plan.SourceFailure;

/** Says why reading cannot go on without skipping or repeating events. */
final class UnreadableLog extends Exception {
  final SourceFailure.Kind kind;

  UnreadableLog(String reason) {
    this(SourceFailure.Kind.OTHER, reason);
  }

  UnreadableLog(SourceFailure.Kind kind, String reason) {
    super(reason);
    this.kind = kind;
  }

  UnreadableLog(String reason, Throwable cause) {
    super(reason, cause);
    kind = cause instanceof UnreadableLog inner ? inner.kind : SourceFailure.Kind.OTHER;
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
