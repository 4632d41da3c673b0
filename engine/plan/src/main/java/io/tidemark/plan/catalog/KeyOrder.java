package io.tidemark.plan.catalog;

import io.tidemark.plan.source.WayOn;

/**
 * The option that says what orders the records of an upsert key. By default that is their offsets,
 * which Kafka has only within a partition, so a key in a second one stops the source. Record times
 * let it go on, but are off because a wrong clock then keeps an old row. Turn them on if keys move
 * and the producers' times are right. See journal/one-partition-for-each-key.md.
 */
public final class KeyOrder {
  public static final String OPTION = "key_order";
  public static final String OFFSET = "offset";
  public static final String RECORD_TIME = "record_time";

  private KeyOrder() {}

  public static boolean isByRecordTime(Relation.Source source) {
    return RECORD_TIME.equalsIgnoreCase(source.options().get(OPTION));
  }

  /** Returns the reason to stop at a record whose key another partition has had. */
  public static String whyStopped(int partition, long offset, int other) {
    return ("in partition %d, the event at offset %d has a key that partition %d has too, and Kafka"
            + " keeps no order between partitions. If the records' times order such keys, %s")
        .formatted(partition, offset, other, WayOn.bySetting(OPTION, RECORD_TIME));
  }
}
