package io.tidemark.connectors.kafka;

/** Says why reading cannot go on without skipping or repeating events. */
final class UnreadableLog extends Exception {
  UnreadableLog(String reason) {
    super(reason);
  }

  UnreadableLog(String reason, Throwable cause) {
    super(reason, cause);
  }

  static UnreadableLog truncated(long toOffset, long readOffset) {
    return new UnreadableLog(
        "the log was truncated to offset %d after it had been read up to %d"
            .formatted(toOffset, readOffset));
  }

  UnreadableLog inPartition(int partition) {
    return new UnreadableLog("in partition " + partition + ", " + getMessage(), this);
  }
}
