package io.tidemark.connectors.kafka.batch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * What one fetch brought for one partition.
 *
 * @param committed the batches that hold events, without markers and aborted transactions
 * @param all the whole batches of any kind
 * @param heapBytes the memory that the committed batches keep
 * @param emptied the first offsets of the batches that compaction has thinned, but that never held
 *     an event: markers and aborted records
 * @param gapless whether the offsets between the batches are taken to have held no record
 */
public record FetchedBatches(
    List<DefaultRecordBatch> committed,
    List<DefaultRecordBatch> all,
    long heapBytes,
    Set<Long> emptied,
    boolean gapless) {
  /** The objects that stand for a batch, which may be larger than its bytes. */
  private static final int BYTES_PER_BATCH = 128;

  public FetchedBatches(
      List<DefaultRecordBatch> committed, List<DefaultRecordBatch> all, long heapBytes) {
    this(committed, all, heapBytes, Set.of(), false);
  }

  /** Returns the memory that a copy of the whole batches would take. */
  public static long heapBytes(MemoryRecords records) {
    long bytes = 0;
    for (RecordBatch batch : records.batches()) {
      bytes += batch.sizeInBytes() + BYTES_PER_BATCH;
    }
    return bytes;
  }

  /** Throws a {@link KafkaException} if a batch is damaged. */
  public static FetchedBatches of(PartitionData data, long heapBytes) throws UnreadableLog {
    // A copy, or a partition that has to wait would keep the whole response in memory.
    MemoryRecords shared = (MemoryRecords) FetchResponse.recordsOrFail(data);
    int whole = shared.validBytes();
    ByteBuffer own =
        ByteBuffer.allocate(whole).put(0, shared.buffer(), shared.buffer().position(), whole);

    Queue<AbortedTransaction> upcoming =
        new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    upcoming.addAll(Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
    Set<Long> abortingProducers = new HashSet<>();
    Set<Long> emptied = new HashSet<>();
    Map<Long, Long> lastMarkers = new HashMap<>();
    List<DefaultRecordBatch> committed = new ArrayList<>();
    List<DefaultRecordBatch> all = new ArrayList<>();
    for (RecordBatch any : MemoryRecords.readableRecords(own).batches()) {
      if (!(any instanceof DefaultRecordBatch batch)) {
        throw new UnreadableLog("offset " + any.lastOffset() + " has a format from before 2017");
      }
      batch.ensureValid();
      while (!upcoming.isEmpty() && upcoming.element().firstOffset() <= batch.lastOffset()) {
        abortingProducers.add(upcoming.remove().producerId());
      }
      if (!isWhole(batch)
          && (batch.isControlBatch()
              || (batch.isTransactional() && abortingProducers.contains(batch.producerId())))) {
        emptied.add(batch.baseOffset());
      }
      if (batch.isControlBatch()) {
        long since = lastMarkers.getOrDefault(batch.producerId(), -1L);
        lastMarkers.put(batch.producerId(), batch.baseOffset());
        if (isAbortMarker(batch) && !abortingProducers.remove(batch.producerId())) {
          // The broker's list may be incomplete, and the marker is what counts.
          committed.removeIf(taken ->
              taken.isTransactional()
                  && taken.producerId() == batch.producerId()
                  && taken.baseOffset() > since);
        }
      } else if (batch.countOrNull() > 0
          && !(batch.isTransactional() && abortingProducers.contains(batch.producerId()))) {
        committed.add(batch);
      }
      all.add(batch);
    }
    return new FetchedBatches(committed, all, committed.isEmpty() ? 0 : heapBytes, emptied, false);
  }

  private static boolean isWhole(DefaultRecordBatch batch) {
    return batch.countOrNull() == batch.nextOffset() - batch.baseOffset();
  }

  /** Returns whether a batch has lost some of its records, which only compaction does. */
  public boolean hasThinnedBatch() {
    return !all.stream().allMatch(FetchedBatches::isWhole);
  }

  /** Returns what a shorter fetch would have brought: the batches that begin before an offset. */
  public FetchedBatches before(long end) {
    List<DefaultRecordBatch> kept =
        committed.stream().filter(batch -> batch.baseOffset() < end).toList();
    return new FetchedBatches(
        kept,
        all.stream().filter(batch -> batch.baseOffset() < end).toList(),
        kept.isEmpty() ? 0 : heapBytes,
        emptied,
        gapless);
  }

  public FetchedBatches asGapless() {
    return new FetchedBatches(committed, all, heapBytes, emptied, true);
  }

  /** Returns whether compaction has removed a record at or after the offset. */
  public boolean hasGapFrom(long offset) {
    return hasGapBetween(offset, Long.MAX_VALUE);
  }

  /** Does the same for the batches that begin before an end. */
  public boolean hasGapBetween(long offset, long end) {
    long expected = offset;
    for (DefaultRecordBatch batch : all) {
      if (gapless || expected >= end) {
        break;
      }
      if (batch.baseOffset() > expected
          || (hasGap(batch, expected) && !emptied.contains(batch.baseOffset()))) {
        return true;
      }
      expected = Math.max(expected, batch.nextOffset());
    }
    return false;
  }

  /** Returns whether a record is missing between an offset and the batch's end. */
  public static boolean hasGap(DefaultRecordBatch batch, long from) {
    return batch.baseOffset() > from
        || (!isWhole(batch)
            && batch.nextOffset() > from
            && countFrom(batch, from) < batch.nextOffset() - from);
  }

  private static long countFrom(DefaultRecordBatch batch, long offset) {
    if (batch.baseOffset() >= offset) {
      return batch.countOrNull();
    }
    long count = 0;
    try (var records = batch.skipKeyValueIterator(BufferSupplier.NO_CACHING)) {
      while (records.hasNext()) {
        count += records.next().offset() >= offset ? 1 : 0;
      }
    }
    return count;
  }

  public static boolean isAbortMarker(RecordBatch batch) {
    var records = batch.iterator();
    return records.hasNext()
        && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
  }
}
