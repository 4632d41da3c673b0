package io.tidemark.connectors.sink;

import io.tidemark.plan.catalog.SinkProgress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds the slices' last records in windows of the progress topic, of which the latest comes first.
 * It follows the markers itself, since a consumer of committed records would wait behind any other
 * slice's open transaction, and for good if that has lost its marker.
 *
 * <p>A record without a marker counts. It is written last, when its transaction is about to commit,
 * and {@link SliceMarkers} makes sure that the other records were not aborted.
 */
final class ProgressScan {
  private final Map<String, Entry> latest = new HashMap<>();

  // These three go by the producer's id.
  private final Map<Long, List<Entry>> unmarked = new HashMap<>();
  private final Map<Long, ControlRecordType> firstMarkers = new HashMap<>();
  private final Map<Long, ControlRecordType> markersAfterWindow = new HashMap<>();

  record Entry(long offset, String key, String value) {}

  /** Takes those of the next records that lie in the window, and returns where to read on. */
  long add(Records records, long start, long end) {
    long next = start;
    for (RecordBatch batch : records.batches()) {
      batch.ensureValid();
      next = batch.nextOffset();
      for (var record : batch) {
        if (record.offset() < start || record.offset() >= end || !record.hasKey()) {
          continue;
        }
        if (batch.isControlBatch()) {
          addMarker(batch.producerId(), ControlRecordType.parse(record.key()));
        } else {
          String value = record.hasValue() ? Utils.utf8(record.value()) : "";
          addEntry(batch, new Entry(record.offset(), Utils.utf8(record.key()), value));
        }
      }
    }
    return next;
  }

  private void addMarker(long producer, ControlRecordType marker) {
    if (marker == ControlRecordType.COMMIT || marker == ControlRecordType.ABORT) {
      firstMarkers.putIfAbsent(producer, marker);
      end(producer, marker);
    }
  }

  private void addEntry(RecordBatch batch, Entry entry) {
    if (batch.isTransactional()) {
      unmarked.computeIfAbsent(batch.producerId(), _ -> new ArrayList<>()).add(entry);
    } else {
      count(entry);
    }
  }

  void endWindow() {
    for (long producer : List.copyOf(unmarked.keySet())) {
      end(producer, markersAfterWindow.getOrDefault(producer, ControlRecordType.COMMIT));
    }
    markersAfterWindow.putAll(firstMarkers);
    firstMarkers.clear();
  }

  private void end(long producer, ControlRecordType marker) {
    List<Entry> entries = unmarked.remove(producer);
    if (entries != null && marker == ControlRecordType.COMMIT) {
      entries.forEach(this::count);
    }
  }

  private void count(Entry entry) {
    if (entry.key.startsWith(SinkProgress.Identity.SLICE_PREFIX)) {
      latest.merge(entry.key, entry, (one, other) -> one.offset > other.offset ? one : other);
    }
  }

  boolean hasAll(Collection<String> keys) {
    return latest.keySet().containsAll(keys);
  }

  /** Returns each key's last record, in the topic's order. */
  List<Entry> entries() {
    return latest.values().stream().sorted(Comparator.comparingLong(Entry::offset)).toList();
  }
}
