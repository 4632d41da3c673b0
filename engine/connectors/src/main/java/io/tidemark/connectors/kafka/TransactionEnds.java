package io.tidemark.connectors.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds out how the transactions end that reach past a fetch of one partition. A replica that was
 * copied in bulk can leave an aborted one out of a fetch's list, so only its marker is believed.
 */
final class TransactionEnds {
  /** A producer's transaction from one of its batches up to its marker. */
  private record End(long from, long marker, boolean aborted) {}

  private final Map<Long, End> known = new HashMap<>();

  /** By producer, the first batch of a transaction whose marker is looked for. */
  private final Map<Long, Long> sought = new HashMap<>();

  private long searchOffset;

  /** Where the log ended at the fetch. All of that one's transactions had their markers by then. */
  private long logEnd;

  /** Takes the next fetch, and looks for the markers that it lacks. */
  void begin(FetchedBatches fetched, long fetchedLogEnd) {
    logEnd = fetchedLogEnd;
    sought.clear();
    Map<Long, Long> lastMarkers = new HashMap<>();
    for (DefaultRecordBatch batch : fetched.all()) {
      if (batch.isControlBatch()) {
        lastMarkers.put(batch.producerId(), batch.baseOffset());
      }
      searchOffset = batch.nextOffset();
    }
    for (DefaultRecordBatch batch : fetched.committed()) {
      if (batch.isTransactional()
          && batch.baseOffset() > lastMarkers.getOrDefault(batch.producerId(), -1L)
          && endOf(batch) == null) {
        sought.putIfAbsent(batch.producerId(), batch.baseOffset());
      }
    }
  }

  boolean isSearching() {
    return !sought.isEmpty();
  }

  /** Returns the offset up to which the log has been searched. */
  long searchOffset() {
    return searchOffset;
  }

  /** Takes what a fetch from there has brought. */
  void search(Iterable<? extends RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      Long from = batch.isControlBatch() ? sought.remove(batch.producerId()) : null;
      if (from != null) {
        batch.ensureValid();
        known.put(
            batch.producerId(),
            new End(from, batch.baseOffset(), FetchedBatches.isAbortMarker(batch)));
      }
      searchOffset = Math.max(searchOffset, batch.nextOffset());
    }
    if (searchOffset >= logEnd) {
      // A transaction that was served has ended, so only compaction can have taken its marker.
      sought.clear();
    }
  }

  /** Returns the fetch without the events of those transactions that turned out to be aborted. */
  FetchedBatches finish(FetchedBatches fetched) {
    if (known.isEmpty() || fetched.all().isEmpty()) {
      return fetched;
    }
    List<DefaultRecordBatch> committed =
        fetched.committed().stream().filter(batch -> !isAborted(batch)).toList();
    known.values().removeIf(end -> end.marker < fetched.all().getLast().nextOffset());
    return new FetchedBatches(
        committed, fetched.all(), committed.isEmpty() ? 0 : fetched.heapBytes());
  }

  private boolean isAborted(DefaultRecordBatch batch) {
    End end = endOf(batch);
    return end != null && end.aborted;
  }

  private @Nullable End endOf(DefaultRecordBatch batch) {
    End end = batch.isTransactional() ? known.get(batch.producerId()) : null;
    return end != null && end.from <= batch.baseOffset() && batch.baseOffset() < end.marker
        ? end
        : null;
  }
}
