package io.tidemark.connectors.standard;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.ReaderMemory;
import io.tidemark.connectors.postgres.SlotKeeper;
import io.tidemark.connectors.postgres.SlotMemory;
import io.tidemark.connectors.topic.TopicMemory;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.SlotOrders;
import io.tidemark.plan.progress.TopicOrders;

/** Finds a connector's parts by the orders that it has given. */
public final class ProgressParts {
  private ProgressParts() {}

  /** Returns the memory for a new cursor that gets such orders. */
  public static ReaderMemory memoryFor(ReaderOrders orders) {
    return switch (orders) {
      case ReaderOrders.NoOrders _ -> ReaderMemory.NONE;
      case TopicOrders _ -> new TopicMemory();
      case SlotOrders _ -> new SlotMemory();
    };
  }

  /** Returns a keeper for the last epochs of a stream that nobody watches any more. */
  public static ProgressKeeper unwatchedKeeperFor(ReaderOrders orders) {
    return switch (orders) {
      case ReaderOrders.NoOrders _ -> ProgressKeeper.NONE;
      case SlotOrders _ -> new SlotKeeper();
      case TopicOrders _ -> TopicMonitor.blind("it is no longer watched").keeper();
    };
  }
}
