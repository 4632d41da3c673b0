package io.tidemark.connectors.kafka;

import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.OpenBatch;
import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Tells when the batches of a {@link PartitionBuffer} begin. If their first records are dated an
 * hour ahead, their headers are those of a log that is quiet for an hour. So a batch whose time
 * leaps is unpacked a little, and the records there may outvote the first.
 */
final class FirstTimes {
  private static final int HEAD_BYTES = 32 << 10;

  private final FetchBudget budget;

  /** By the batches' first offsets. */
  private final ConcurrentNavigableMap<Long, Long> outvoted = new ConcurrentSkipListMap<>();

  // When the last two batches began that could be checked. One alone may be ahead as a whole.
  private long lastMillis = Long.MIN_VALUE;
  private long lastButOneMillis = Long.MIN_VALUE;

  FirstTimes(FetchBudget budget) {
    this.budget = budget;
  }

  /**
   * The base is the producer's time also if the broker's counts, and may be a cleaner's deadline.
   */
  long of(DefaultRecordBatch batch) {
    return hasOwnBase(batch)
        ? outvoted.getOrDefault(batch.baseOffset(), batch.baseTimestamp())
        : batch.maxTimestamp();
  }

  private static boolean hasOwnBase(DefaultRecordBatch batch) {
    return batch.timestampType() != TimestampType.LOG_APPEND_TIME
        && batch.deleteHorizonMs().isEmpty();
  }

  /** Takes the batches of a fetch, on the fetcher's thread and without the partition's lock. */
  void check(List<DefaultRecordBatch> batches) {
    // A frame of LZ4 can ask for megabytes, however small its batch is.
    try (BufferSupplier buffers = BufferSupplier.create()) {
      check(batches, buffers);
    }
  }

  private void check(List<DefaultRecordBatch> batches, BufferSupplier buffers) {
    byte[] head = null;
    for (DefaultRecordBatch batch : batches) {
      if (hasOwnBase(batch) && batch.countOrNull() > TimeVotes.LEAST_VOTES) {
        long millis = batch.baseTimestamp();
        if (TimeVotes.leaps(Math.min(lastMillis, lastButOneMillis), millis)) {
          head = head == null ? new byte[HEAD_BYTES] : head;
          long voted = voteIn(batch, buffers, head);
          if (TimeVotes.leaps(voted, millis)) {
            outvoted.put(batch.baseOffset(), voted);
            millis = voted;
          }
        }
        lastButOneMillis = lastMillis;
        lastMillis = millis;
      }
    }
  }

  /** Forgets a batch that has been delivered, and those before it. */
  void pass(DefaultRecordBatch batch) {
    if (!outvoted.isEmpty()) {
      outvoted.headMap(batch.baseOffset(), true).clear();
    }
  }

  /** Returns the header's time if there is no memory for a look, or too few records fit. */
  private long voteIn(DefaultRecordBatch batch, BufferSupplier buffers, byte[] head) {
    try (OpenBatch open = budget.open(batch, buffers)) {
      if (open == null) {
        return batch.baseTimestamp();
      }
      RecordCursor record = new RecordCursor();
      record.begin(batch, head, open.fill(head, 0));
      LongStream.Builder found = LongStream.builder();
      while (record.next()) {
        found.add(record.timeMillis);
      }
      long[] times = found.build().toArray();
      return times.length <= TimeVotes.LEAST_VOTES
          ? batch.baseTimestamp()
          : TimeVotes.median(times);
    } catch (UnreadableLog
        | IOException
        | UncheckedIOException
        | KafkaException
        | IllegalArgumentException
        | BufferUnderflowException _) {
      // The lane that comes to this batch reports that, after all records before it.
      return batch.baseTimestamp();
    }
  }
}
