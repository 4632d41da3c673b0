package io.tidemark.connectors.kafka.batch;

import io.tidemark.connectors.topic.TopicReader;

/**
 * A Kafka offset's {@linkplain io.tidemark.connectors.topic.TopicReader#mark mark}. It is the
 * leader epoch of the record before the offset, or, below {@link TopicReader#NO_MARK}, a leader
 * epoch that lasted at least until the offset and may have no record before it. A bit above the
 * epoch says whether a leader was seen to lack that record. Those between mean nothing, but release
 * 0.5.0 has set them.
 */
public final class Marks {
  private static final int EPOCH_BITS = 24;
  private static final int TRUNCATED = 1 << 30;

  private Marks() {}

  public static int exact(int leaderEpoch) {
    return leaderEpoch;
  }

  public static int atMost(int leaderEpoch) {
    return leaderEpoch < 0 ? TopicReader.NO_MARK : -2 - leaderEpoch;
  }

  public static boolean isExact(int mark) {
    return mark >= 0;
  }

  /** Returns -1 for no mark. */
  public static int leaderEpoch(int mark) {
    return bits(mark) % (1 << EPOCH_BITS);
  }

  public static boolean wasTruncated(int mark) {
    return bits(mark) >= TRUNCATED;
  }

  /** Sets or clears that bit of a mark. */
  public static int withTruncation(int mark, boolean truncated) {
    int bits = (bits(mark) % TRUNCATED) | (truncated ? TRUNCATED : 0);
    return isExact(mark) ? bits : atMost(bits);
  }

  private static int bits(int mark) {
    return isExact(mark) ? mark : -2 - mark;
  }
}
