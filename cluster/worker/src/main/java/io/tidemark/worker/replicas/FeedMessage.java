package io.tidemark.worker.replicas;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.storage.Delta;
import java.util.BitSet;
import java.util.List;

/**
 * The flow of deltas from a worker to a serving node. A transfer makes up for any that are lost.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface FeedMessage {
  /**
   * Asks for these shards' deltas for the next few seconds.
   *
   * @param position that of the last message which has arrived from this worker
   */
  record Subscribe(BitSet shards, long position) implements FeedMessage {}

  /**
   * Deltas that may yet be rolled back, or none as a sign of life.
   *
   * @param position counts the bytes that have been sent
   * @param wantsReceipt whether the worker will soon stop unless it hears of this position
   */
  record Forwarded(List<Delta> deltas, long position, boolean wantsReceipt)
      implements FeedMessage {}
}
