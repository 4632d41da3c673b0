package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;

/**
 * A Kafka offset's {@linkplain SourceReader#mark mark}. It is the leader epoch of the record before
 * the offset, or, below {@link SourceReader#NO_MARK}, a leader epoch that lasted at least until the
 * offset and may have no record before it.
 */
final class Marks {
  private Marks() {}

  static int atMost(int leaderEpoch) {
    return leaderEpoch < 0 ? SourceReader.NO_MARK : -2 - leaderEpoch;
  }

  static boolean isExact(int mark) {
    return mark >= 0;
  }

  /** Returns -1 for no mark. */
  static int leaderEpoch(int mark) {
    return isExact(mark) ? mark : -2 - mark;
  }
}
