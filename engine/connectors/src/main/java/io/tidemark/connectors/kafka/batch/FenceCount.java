package io.tidemark.connectors.kafka.batch;

import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Counts the missing offsets that no later transaction accounts for. Redpanda begins each with a
 * fence, which takes an offset, is never served, and holds the last stable offset back.
 */
public final class FenceCount {
  private final long stableEnd;
  private final Set<Long> writing;
  private long offset;
  private long unmatched;

  /**
   * Counts those between an offset and the last stable one.
   *
   * @param writing the producers that are within a transaction before the first batch
   * @param unmatched the fences before the offset whose transactions are of other producers
   */
  public FenceCount(long offset, long stableEnd, Set<Long> writing, long unmatched) {
    this.unmatched = unmatched;
    this.offset = offset;
    this.stableEnd = stableEnd;
    this.writing = new HashSet<>(writing);
  }

  public void add(RecordBatch batch) {
    unmatched += Math.max(0, Math.min(batch.baseOffset(), stableEnd) - offset);
    // A transaction that is still open has its fence beyond the offsets that are counted.
    boolean hasEnded = batch.baseOffset() < stableEnd || batch.isControlBatch();
    if (batch.isTransactional() && hasEnded && writing.add(batch.producerId())) {
      unmatched = Math.max(0, unmatched - 1);
    }
    if (batch.isControlBatch()) {
      writing.remove(batch.producerId());
    }
    offset = Math.max(offset, batch.nextOffset());
  }

  public long unmatched() {
    return unmatched;
  }

  /** Returns how far it has come. */
  public long offset() {
    return offset;
  }
}
