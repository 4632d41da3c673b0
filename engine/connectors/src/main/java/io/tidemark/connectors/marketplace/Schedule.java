package io.tidemark.connectors.marketplace;

/**
 * When events are due. A stream's events are evenly spaced and dealt to its partitions in turn.
 *
 * @param rate events per second of all three streams together
 * @param hot whether partition 0 gets every second event, and the others share the rest
 */
public record Schedule(long startMillis, long rate, int partitions, boolean hot) {
  private static final long TENTHS_TIMES_MILLIS = 10 * 1000;

  public Schedule(long startMillis, long rate, int partitions) {
    this(startMillis, rate, partitions, false);
  }

  /** Returns how many events of the stream come before this one. */
  public long sequence(int partition, long offset) {
    if (hot) {
      return partition == 0 ? 2 * offset : 2 * (offset * (partitions - 1) + partition - 1) + 1;
    }
    return offset * partitions + partition;
  }

  public long dueMillis(EventStream stream, int partition, long offset) {
    return startMillis + sequence(partition, offset) * TENTHS_TIMES_MILLIS / (rate * stream.tenths);
  }

  /** Returns the offset of the partition's first event that is due after the instant. */
  public long endOffset(EventStream stream, int partition, long millis) {
    if (millis < startMillis) {
      return 0;
    }
    long pace = rate * stream.tenths;
    long elapsed = Math.min(millis - startMillis, Long.MAX_VALUE / pace - 1);
    return offsetAfter(partition, Math.ceilDiv((elapsed + 1) * pace, TENTHS_TIMES_MILLIS));
  }

  /** Returns how many of a stream's first {@code events} events lie in the partition. */
  long offsetAfter(int partition, long events) {
    if (hot) {
      return partition == 0
          ? Math.ceilDiv(events, 2)
          : Math.ceilDiv(events / 2 - (partition - 1), partitions - 1);
    }
    return Math.ceilDiv(events - partition, partitions);
  }
}
