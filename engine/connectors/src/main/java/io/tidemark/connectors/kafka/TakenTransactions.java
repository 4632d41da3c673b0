package io.tidemark.connectors.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * The transactions of one partition whose events were taken as committed before their markers came.
 * A replica that was copied in bulk can leave an aborted one out of a fetch's list.
 */
final class TakenTransactions {
  /** By producer, the offset of its last such batch. */
  private final Map<Long, Long> open = new HashMap<>();

  /** Takes the next fetch, and throws if it shows that aborted events were taken earlier. */
  void follow(FetchedBatches fetched) throws UnreadableLog {

    int next = 0;
    for (DefaultRecordBatch batch : fetched.all()) {
      boolean committed =
          next < fetched.committed().size()
              && fetched.committed().get(next).baseOffset() == batch.baseOffset();
      next += committed ? 1 : 0;
      if (committed && batch.isTransactional()) {
        open.put(batch.producerId(), batch.baseOffset());
      } else if (batch.isControlBatch()) {
        Long taken = open.remove(batch.producerId());
        if (taken != null && FetchedBatches.isAbortMarker(batch)) {
          throw new UnreadableLog(
              "the broker served the events at offset %d as committed, and now says that their transaction was aborted"
                  .formatted(taken));
        }
      }
    }
  }

  /** Forgets the batches from an offset on, which will be fetched again. */
  void rewind(long offset) {
    open.values().removeIf(taken -> taken >= offset);
  }
}
