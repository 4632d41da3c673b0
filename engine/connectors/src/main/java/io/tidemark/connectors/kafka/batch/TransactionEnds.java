package io.tidemark.connectors.kafka.batch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds out how the transactions end that reach past a fetch of one partition. A replica that was
 * copied in bulk can leave an aborted one out of a fetch's list, so only its marker is believed.
 */
public final class TransactionEnds {
  /** Beyond this many, a search keeps only the ends that it is for, and the next begins anew. */
  private static final int MOST_ENDS = 1024;

  /** A producer's transactions from an offset up to a marker, which all end alike. */
  private record End(long from, long marker, boolean aborted) {}

  /** By producer and marker. */
  private final Map<Long, NavigableMap<Long, End>> known = new HashMap<>();

  private int count;

  /** By producer, the first batch of a transaction that reaches past the fetch. */
  private final Map<Long, Long> open = new HashMap<>();

  /** Those of them whose marker is looked for. */
  private final Map<Long, Long> sought = new HashMap<>();

  private long fetchEnd;

  /** All markers from here up to the search's offset are known, so that need not be read again. */
  private long searchedFrom = Long.MAX_VALUE;

  private long searchOffset;

  /** Where the log ended at the fetch. All of that one's transactions had their markers by then. */
  private long logEnd;

  /** Takes the next fetch, and looks for the markers that it lacks. */
  public void begin(FetchedBatches fetched, long fetchedLogEnd) {
    logEnd = fetchedLogEnd;
    open.clear();
    Map<Long, Long> lastMarkers = new HashMap<>();
    for (DefaultRecordBatch batch : fetched.all()) {
      if (batch.isControlBatch()) {
        lastMarkers.put(batch.producerId(), batch.baseOffset());
      }
      fetchEnd = batch.nextOffset();
    }
    for (DefaultRecordBatch batch : fetched.committed()) {
      if (batch.isTransactional()
          && batch.baseOffset() > lastMarkers.getOrDefault(batch.producerId(), -1L)) {
        open.putIfAbsent(batch.producerId(), batch.baseOffset());
      }
    }
    sought.clear();
    sought.putAll(open);
    sought.keySet().removeIf(producer -> endAfterFetch(producer) != null);
    if (fetchEnd < searchedFrom || fetchEnd > searchOffset) {
      searchedFrom = fetchEnd;
      searchOffset = fetchEnd;
    }
  }

  public boolean isSearching() {
    return !sought.isEmpty();
  }

  /** Returns the offset up to which the log has been searched. */
  public long searchOffset() {
    return searchOffset;
  }

  /** Takes what a fetch from there has brought. */
  public void search(Iterable<? extends RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      if (batch.isControlBatch()) {
        note(batch);
      }
      searchOffset = Math.max(searchOffset, batch.nextOffset());
    }
    if (searchOffset >= logEnd) {
      // A transaction that was served has ended, so only compaction can have taken its marker.
      sought.clear();
    }
  }

  private void note(RecordBatch marker) {
    marker.ensureValid();
    if (count >= MOST_ENDS) {
      searchedFrom = Long.MAX_VALUE;
    }
    long offset = marker.baseOffset();
    long from = Math.min(searchedFrom, sought.getOrDefault(marker.producerId(), Long.MAX_VALUE));
    if (from > offset) {
      return;
    }
    sought.remove(marker.producerId());
    boolean aborted = FetchedBatches.isAbortMarker(marker);
    NavigableMap<Long, End> ends = known.computeIfAbsent(marker.producerId(), _ -> new TreeMap<>());
    var before = ends.lowerEntry(offset);
    if (before != null && before.getKey() >= from) {
      End last = before.getValue();
      from = last.marker + 1;
      if (last.aborted == aborted) {
        from = last.from;
        ends.remove(last.marker);
        count--;
      }
    }
    count += ends.put(offset, new End(from, offset, aborted)) == null ? 1 : 0;
  }

  /** Returns the fetch without the events of those transactions that turned out to be aborted. */
  public FetchedBatches finish(FetchedBatches fetched) {
    if (open.isEmpty()) {
      return fetched;
    }
    List<DefaultRecordBatch> committed =
        fetched.committed().stream().filter(batch -> !isAborted(batch)).toList();
    return new FetchedBatches(
        committed,
        fetched.all(),
        committed.isEmpty() ? 0 : fetched.heapBytes(),
        fetched.emptied(),
        fetched.gapless());
  }

  /** Forgets the markers before an offset to which no fetch will go back. */
  public void forgetBefore(long offset) {
    known.values().forEach(ends -> ends.headMap(offset).clear());
    known.values().removeIf(Map::isEmpty);
    count = known.values().stream().mapToInt(Map::size).sum();
    searchedFrom = Math.max(searchedFrom, offset);
  }

  /** Forgets all markers, since the log may have another tail now. */
  public void forgetAll() {
    forgetBefore(Long.MAX_VALUE);
  }

  private boolean isAborted(DefaultRecordBatch batch) {
    if (!batch.isTransactional()
        || batch.baseOffset() < open.getOrDefault(batch.producerId(), Long.MAX_VALUE)) {
      return false;
    }
    End end = endAfterFetch(batch.producerId());
    return end != null && end.aborted;
  }

  private @Nullable End endAfterFetch(long producer) {
    NavigableMap<Long, End> ends = known.get(producer);
    var next = ends == null ? null : ends.ceilingEntry(fetchEnd);
    return next != null && next.getValue().from <= fetchEnd ? next.getValue() : null;
  }
}
