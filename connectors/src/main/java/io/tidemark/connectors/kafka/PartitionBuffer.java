package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceReader.Backlog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * One partition from a seek on: the batches that are fetched but not yet delivered, still
 * compressed, and how far delivery has come.
 */
final class PartitionBuffer {
  private static final long NO_ANSWER = -1;

  final String identity;
  final int index;
  long limit = SourceReader.UNLIMITED;

  private final Deque<DefaultRecordBatch> batches = new ArrayDeque<>();
  private int bufferedBytes;

  /** Stands on the next record to deliver, unless no batch is open. */
  private @Nullable RecordCursor cursor;

  private long position;
  private long fetchOffset;
  private long stableEnd = NO_ANSWER;
  private long lastMillis = Backlog.UNKNOWN;
  private int fetchedEpoch = SourceReader.NO_MARK;
  private int deliveredEpoch = SourceReader.NO_MARK;

  PartitionBuffer(String identity, int index, long offset) {
    this.identity = identity;
    this.index = index;
    position = offset;
    fetchOffset = offset;
  }

  long position() {
    return position;
  }

  /** Returns a leader epoch that lasted at least until the position. */
  int leaderEpochAtPosition() {
    return deliveredEpoch;
  }

  void expectLeaderEpoch(int leaderEpoch) {
    fetchedEpoch = leaderEpoch;
    deliveredEpoch = leaderEpoch;
  }

  long fetchOffset() {
    return fetchOffset;
  }

  /** Returns whether the last answer reached the log's end, so that a fetch may as well wait. */
  boolean isCaughtUp() {
    return stableEnd != NO_ANSWER && fetchOffset >= stableEnd;
  }

  int bufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the leader epoch under which the record before the fetch offset was written. */
  Optional<Integer> lastFetchedEpoch() {
    return fetchedEpoch < 0 ? Optional.empty() : Optional.of(fetchedEpoch);
  }

  void append(FetchedBatches fetched, long lastStableOffset) {
    for (DefaultRecordBatch batch : fetched.committed()) {
      batches.add(batch);
      bufferedBytes += batch.sizeInBytes();
    }
    RecordBatch last = fetched.last();
    if (last != null) {
      fetchOffset = Math.max(fetchOffset, last.nextOffset());
      fetchedEpoch = last.partitionLeaderEpoch();
    }
    stableEnd = Math.max(stableEnd, lastStableOffset);
  }

  /** Decodes up to {@code maxEvents} records, and returns how many, rejected ones included. */
  int deliver(
      int maxEvents,
      long horizonMillis,
      CursorPool cursors,
      RecordDecoder decoder,
      SourceReader.Sink sink)
      throws UnreadableLog {
    int count = 0;
    RecordCursor record;
    while ((record = nextRecord(cursors)) != null
        && count < maxEvents
        && isDue(record, horizonMillis)
        && decoder.isReadyFor(record)) {
      boolean more;
      try {
        do {
          decoder.add(index, record, sink);
          count++;
          position = record.offset + 1;
          lastMillis = record.timeMillis;
          more = advance(record);
        } while (more
            && count < maxEvents
            && isDue(record, horizonMillis)
            && decoder.isReadyFor(record));
      } finally {
        decoder.settle(index, record, sink);
      }
      if (!more) {
        close(record, cursors);
      }
    }

    long skipped = Math.min(limit, record == null ? fetchOffset : record.offset);
    if (skipped > position) {
      position = skipped;
      deliveredEpoch = record == null ? fetchedEpoch : deliveredEpoch;
    }
    return count;
  }

  Backlog backlog() {
    if (stableEnd == NO_ANSWER) {
      return new Backlog(0, Backlog.UNKNOWN);
    }
    if (cursor != null) {
      return new Backlog(stableEnd - cursor.offset, cursor.timeMillis);
    }
    if (!batches.isEmpty()) {
      return new Backlog(stableEnd - position, firstMillis(batches.getFirst()));
    }
    return fetchOffset < stableEnd
        ? new Backlog(stableEnd - fetchOffset, lastMillis)
        : new Backlog(0, SourceReader.UNLIMITED);
  }

  /**
   * The base is the producer's time also if the broker's counts, and may be a cleaner's deadline.
   */
  private static long firstMillis(DefaultRecordBatch batch) {
    return batch.timestampType() == TimestampType.LOG_APPEND_TIME
            || batch.deleteHorizonMs().isPresent()
        ? batch.maxTimestamp()
        : batch.baseTimestamp();
  }

  private @Nullable RecordCursor nextRecord(CursorPool cursors) throws UnreadableLog {
    while (cursor == null && !batches.isEmpty()) {
      DefaultRecordBatch batch = batches.remove();
      bufferedBytes -= batch.sizeInBytes();
      deliveredEpoch = batch.partitionLeaderEpoch();
      cursor = cursors.open(batch);
      if (!advance(cursor)) {
        close(cursor, cursors);
      }
    }
    return cursor;
  }

  private boolean isDue(RecordCursor record, long horizonMillis) {
    return record.offset < limit && record.timeMillis <= horizonMillis;
  }

  /** Returns whether the batch has another record. */
  private boolean advance(RecordCursor record) throws UnreadableLog {
    // After a seek, the first batch may start before the position.
    while (record.next()) {
      if (record.offset >= position) {
        return true;
      }
    }
    return false;
  }

  private void close(RecordCursor record, CursorPool cursors) {
    cursors.giveBack(record);
    cursor = null;
  }
}
