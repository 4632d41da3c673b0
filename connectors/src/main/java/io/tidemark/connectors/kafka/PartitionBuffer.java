package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceReader.Backlog;
import java.util.ArrayDeque;
import java.util.Arrays;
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

  /** How many later records, and how many later batches, may outvote a record's time. */
  private static final int MOST_VOTES = 15;

  private static final int LEAST_VOTES = 2;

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
  private long caughtUpMillis;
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

  /** Returns the last wall time at which the log held nothing unfetched, or 0. */
  long caughtUpMillis() {
    return caughtUpMillis;
  }

  boolean wantsMore(int shareBytes) {
    return bufferedBytes < shareBytes || lacksVotes();
  }

  /** Returns the leader epoch under which the record before the fetch offset was written. */
  Optional<Integer> lastFetchedEpoch() {
    return fetchedEpoch < 0 ? Optional.empty() : Optional.of(fetchedEpoch);
  }

  void append(FetchedBatches fetched, long lastStableOffset, long askedMillis) {
    for (DefaultRecordBatch batch : fetched.committed()) {
      batches.add(batch);
      bufferedBytes += batch.sizeInBytes();
    }
    if (!fetched.all().isEmpty()) {
      RecordBatch last = fetched.all().getLast();
      fetchOffset = Math.max(fetchOffset, last.nextOffset());
      fetchedEpoch = last.partitionLeaderEpoch();
    }
    stableEnd = Math.max(stableEnd, lastStableOffset);
    caughtUpMillis = isCaughtUp() ? askedMillis : caughtUpMillis;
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
          lastMillis = Math.min(record.timeMillis, horizonMillis);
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
      return new Backlog(stableEnd - cursor.offset, oldestMillis(cursor.timeMillis));
    }
    if (!batches.isEmpty()) {
      return new Backlog(stableEnd - position, oldestMillis(firstMillis(batches.getFirst())));
    }
    return fetchOffset < stableEnd
        ? new Backlog(stableEnd - fetchOffset, lastMillis)
        : new Backlog(0, SourceReader.UNLIMITED);
  }

  /** Until what follows is fetched, the next record's time may be a stray one. */
  private long oldestMillis(long ownMillis) {
    long dueMillis = dueMillis(ownMillis);
    return lacksVotes() && !isCaughtUp() && lastMillis != Backlog.UNKNOWN
        ? Math.min(dueMillis, lastMillis)
        : dueMillis;
  }

  /**
   * Returns when the next record is due. That is its own time, unless most of what follows is
   * earlier: one producer's fast clock must not hold back a whole partition. A few late records
   * have no majority, so they do not pull others ahead either.
   */
  private long dueMillis(long ownMillis) {
    long[] records = new long[MOST_VOTES];
    int recordCount = cursor == null ? 0 : cursor.peekTimes(records);
    long[] firsts = new long[MOST_VOTES];
    int batchCount = 0;
    for (var each = batches.iterator(); each.hasNext() && batchCount < MOST_VOTES; ) {
      firsts[batchCount++] = firstMillis(each.next());
    }
    int padding = Math.min(batchCount, MOST_VOTES - recordCount);
    System.arraycopy(firsts, 0, records, recordCount, padding);
    return Math.min(
        ownMillis, Math.min(vote(records, recordCount + padding), vote(firsts, batchCount)));
  }

  /** Returns the median. A lone time counts only if it continues from the last one delivered. */
  private long vote(long[] times, int count) {
    if (count < LEAST_VOTES) {
      return count == 1 && lastMillis != Backlog.UNKNOWN && times[0] >= lastMillis
          ? times[0]
          : SourceReader.UNLIMITED;
    }
    Arrays.sort(times, 0, count);
    return times[count / 2];
  }

  private boolean lacksVotes() {
    return batches.size() < LEAST_VOTES;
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
    return record.offset < limit
        && (record.timeMillis <= horizonMillis || dueMillis(record.timeMillis) <= horizonMillis);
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
