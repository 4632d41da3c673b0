package io.tidemark.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Searches a topic from its end for a slice's records of the last epoch that it has sent. That is
 * all that a position of release 0.4.0 says of them. It is used once, and blocks.
 */
final class EpochSearch {
  private static final long LONGEST_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int FIRST_WINDOW = 256;
  private static final int FETCH_BYTES = 1 << 20;

  private final long startedNanos = System.nanoTime();
  private final KafkaSink sink;
  private final SinkBrokers brokers;
  private final long producerId;
  private final long epoch;

  /** Whether a record was found, or may rightly be gone, or may lie where nobody has looked. */
  private boolean isExcused;

  /** Without an earlier record, the slice may have had another producer's id by then. */
  private long earlierRecords;

  private boolean othersHaveEpoch;

  EpochSearch(KafkaSink sink, SinkBrokers brokers, long producerId, long epoch) {
    this.sink = sink;
    this.brokers = brokers;
    this.producerId = producerId;
    this.epoch = epoch;
  }

  /** Returns whether all are gone, and neither retention nor compaction can have removed any. */
  boolean provesLoss() throws ExecutionException, InterruptedException {
    try (BrokerLogs logs = new BrokerLogs(sink)) {
      for (TopicPartitionInfo partition : brokers.describeTarget().partitions()) {
        search(logs, partition);
        if (isExcused) {
          return false;
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException
          || e.getCause() instanceof OffsetOutOfRangeException) {
        return false;
      }
      throw e;
    }
    return earlierRecords > 0 || !othersHaveEpoch;
  }

  /** Reads back to an earlier record of the slice, since those of the epoch would follow that. */
  private void search(BrokerLogs logs, TopicPartitionInfo info)
      throws ExecutionException, InterruptedException {
    TopicPartition partition = new TopicPartition(sink.topic, info.partition());
    long first = brokers.offsetOf(partition, OffsetSpec.earliest());
    long unread = brokers.offsetOf(partition, OffsetSpec.latest());
    long before = earlierRecords;
    for (long window = FIRST_WINDOW; unread > first && earlierRecords == before; window *= 2) {
      long end = unread;
      unread = Math.max(first, end - window);
      for (long next = unread; next < end && !isExcused; ) {
        long offset = next;
        next =
            logs.fetch(
                info.leader(),
                partition,
                offset,
                FETCH_BYTES,
                IsolationLevel.READ_UNCOMMITTED,
                answer -> take(FetchResponse.recordsOrFail(answer), offset));
        isExcused |= System.nanoTime() - startedNanos > LONGEST_NANOS;
      }
    }
    isExcused |= earlierRecords == before && first > 0;
  }

  /** Takes the records from an offset on, and returns where to read on. */
  private long take(Records records, long start) {
    long next = start;
    for (RecordBatch batch : records.batches()) {
      for (var record : batch) {
        if (record.offset() >= start) {
          isExcused |= record.offset() != next;
          next = record.offset() + 1;
          for (Header header : record.headers()) {
            take(header, batch.producerId() == producerId);
          }
        }
      }
      // Compaction can leave a batch without its last records.
      isExcused |= batch.nextOffset() > next;
    }
    return next;
  }

  private void take(Header header, boolean isOwn) {
    if (!header.key().equals(KafkaSliceWriter.EPOCH_HEADER) || header.value() == null) {
      return;
    }
    String text = new String(header.value(), UTF_8);
    if (text.equals(Long.toString(epoch))) {
      isExcused |= isOwn;
      othersHaveEpoch |= !isOwn;
    } else if (isOwn && Long.parseLong(text) < epoch) {
      earlierRecords++;
    }
  }
}
