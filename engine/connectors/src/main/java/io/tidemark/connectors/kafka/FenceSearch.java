package io.tidemark.connectors.kafka;

import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Takes the {@link FenceCount} of one partition's fetch on through the log, until it comes out
 * even. If the log ends first, some of the missing offsets were no fences.
 */
final class FenceSearch {
  /** The producers that are known to be within a transaction at the fetch offset. */
  private final Set<Long> writing = new HashSet<>();

  private FenceCount count = new FenceCount(0, 0, Set.of());
  private long stableEnd;
  private long logEnd;

  /** Where the last count came out even, so that no part of the log is searched twice. */
  private long evenAt;

  /** Takes the next fetch. Its gaps count only if they were taken for fences. */
  void begin(long offset, FetchedBatches fetched, long lastStableOffset, long fetchedLogEnd) {
    logEnd = fetchedLogEnd;
    stableEnd = fetched.gapless() ? lastStableOffset : 0;
    count = new FenceCount(Math.max(offset, evenAt), stableEnd, writing);
    if (fetched.gapless()) {
      fetched.all().forEach(count::add);
    }
  }

  /** Takes what follows the batches that it has seen. */
  void search(Iterable<? extends RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      if (!isSearching()) {
        return;
      }
      count.add(batch);
    }
  }

  boolean isSearching() {
    return count.unmatched() > 0 && count.offset() < logEnd;
  }

  boolean hasFoundLoss() {
    return count.unmatched() > 0 && !isSearching();
  }

  /** Notes that the fetch is going to be read. */
  void finish(FetchedBatches fetched) {
    evenAt = Math.max(evenAt, Math.min(count.offset(), stableEnd));
    for (RecordBatch batch : fetched.all()) {
      if (batch.isControlBatch()) {
        writing.remove(batch.producerId());
      } else if (batch.isTransactional()) {
        writing.add(batch.producerId());
      }
    }
  }

  /** Notes that the fetch offset has gone back. */
  void rewind() {
    writing.clear();
  }
}
