package io.tidemark.plan.progress;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a connector on the leader tells its readers for one epoch, besides where to read. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ReaderOrders permits ReaderOrders.NoOrders, SlotOrders, TopicOrders {
  ReaderOrders NONE = new NoOrders();

  /** Those of a connector whose offsets say all. */
  record NoOrders() implements ReaderOrders {}
}
