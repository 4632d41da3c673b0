package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;

/**
 * A Kafka offset's {@linkplain SourceReader#mark mark}. It is the leader epoch of the record before
 * the offset, or, below {@link SourceReader#NO_MARK}, a leader epoch that lasted at least until the
 * offset and may have no record before it. One bit of that epoch says whether a leader was seen to
 * lack that record.
 */
final class Marks {
  private static final int TRUNCATED = 1 << 30;

  private Marks() {}

  static int atMost(int leaderEpoch) {
    return leaderEpoch < 0 ? SourceReader.NO_MARK : -2 - leaderEpoch;
  }

  static boolean isExact(int mark) {
    return mark >= 0;
  }

  /** Returns -1 for no mark. */
  static int leaderEpoch(int mark) {
    return mark == SourceReader.NO_MARK ? -1 : bits(mark) & ~TRUNCATED;
  }

  static boolean wasTruncated(int mark) {
    return bits(mark) >= TRUNCATED;
  }

  /** Sets or clears that bit of a mark. */
  static int withTruncation(int mark, boolean truncated) {
    int bits = leaderEpoch(mark) | (truncated ? TRUNCATED : 0);
    return isExact(mark) ? bits : atMost(bits);
  }

  private static int bits(int mark) {
    return isExact(mark) ? mark : -2 - mark;
  }
}
