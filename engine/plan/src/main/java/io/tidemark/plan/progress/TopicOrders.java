package io.tidemark.plan.progress;

import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.NeededRecords;
import org.jspecify.annotations.Nullable;

/**
 * What the readers of a topic must check.
 *
 * @param marks those of the offsets to start from; partitions past its end have none
 * @param holes those that are known, or null if the reader need not look for any
 */
public record TopicOrders(int[] marks, NeededRecords needs, @Nullable LogHoles holes)
    implements ReaderOrders {
  private static final TopicOrders EMPTY = new TopicOrders(new int[0], NeededRecords.NONE, null);

  public static TopicOrders of(ReaderOrders orders) {
    return orders instanceof TopicOrders own ? own : EMPTY;
  }
}
