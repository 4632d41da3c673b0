package io.tidemark.connectors.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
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
import org.jspecify.annotations.Nullable;

/**
 * What one fetch brought for one partition.
 *
 * @param committed the batches that hold events, without markers and aborted transactions
 * @param last the last whole batch of any kind, if there is one
 */
record FetchedBatches(List<DefaultRecordBatch> committed, @Nullable RecordBatch last) {
  /** Throws a {@link KafkaException} if a batch is damaged. */
  static FetchedBatches of(PartitionData data) throws UnreadableLog {
    // A copy, or a partition that has to wait would keep the whole response in memory.
    ByteBuffer shared = ((MemoryRecords) FetchResponse.recordsOrFail(data)).buffer();
    ByteBuffer own = ByteBuffer.allocate(shared.remaining()).put(shared).flip();

    Queue<AbortedTransaction> upcoming =
        new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    upcoming.addAll(Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
    Set<Long> abortingProducers = new HashSet<>();
    List<DefaultRecordBatch> committed = new ArrayList<>();
    RecordBatch last = null;
    for (RecordBatch any : MemoryRecords.readableRecords(own).batches()) {
      if (!(any instanceof DefaultRecordBatch batch)) {
        throw new UnreadableLog("offset " + any.lastOffset() + " has a format from before 2017");
      }
      batch.ensureValid();
      while (!upcoming.isEmpty() && upcoming.element().firstOffset() <= batch.lastOffset()) {
        abortingProducers.add(upcoming.remove().producerId());
      }
      if (batch.isControlBatch()) {
        if (isAbortMarker(batch)) {
          abortingProducers.remove(batch.producerId());
        }
      } else if (batch.countOrNull() > 0
          && !(batch.isTransactional() && abortingProducers.contains(batch.producerId()))) {
        committed.add(batch);
      }
      last = batch;
    }
    return new FetchedBatches(committed, last);
  }

  private static boolean isAbortMarker(DefaultRecordBatch batch) {
    var records = batch.iterator();
    return records.hasNext()
        && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
  }
}
