package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceReader.Backlog;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Dates the records of a {@link PartitionBuffer} by their neighbours, under its lock. A time that a
 * wrong clock gave would otherwise hold the partition back, or let other sources leave it behind.
 * Of batches that are still compressed, only the first and the greatest time are known.
 */
final class TimeVotes {
  /** How many later records, and how many later batches, may outvote a record's time. */
  static final int MOST_VOTES = 15;

  static final int LEAST_VOTES = 2;

  /** How many batches at least tell where another ends, if there are so many. */
  private static final int LEAST_VOTES_ON_END = 5;

  /** A time that is further from the last one needs witnesses. */
  private static final long LEAP_MILLIS = 1000;

  private static final int STEPS = 64;

  /**
   * When a record is due.
   *
   * @param lacksVotes whether too little has been fetched after it to judge its time
   */
  record Due(long millis, boolean lacksVotes) {}

  private final Supplier<Stream<DefaultRecordBatch>> held;
  private final FirstTimes firstTimes;
  private long lastMillis = Backlog.UNKNOWN;

  // Where the last slice and the last whole batch ended, without witnesses.
  private long lastRecordMillis = SourceReader.UNLIMITED;
  private long lastBatchMillis = SourceReader.UNLIMITED;

  /** Takes the batches that are not wholly delivered, in their order. */
  TimeVotes(Supplier<Stream<DefaultRecordBatch>> held, FirstTimes firstTimes) {
    this.firstTimes = firstTimes;
    this.held = held;
  }

  /** Returns the time that delivery has come to, or {@link Backlog#UNKNOWN}. */
  long lastMillis() {
    return lastMillis;
  }

  /**
   * Notes a slice of the first batch. Time leaps only as far as the record before the slice's last
   * bears out, and another batch too, since all records of one may have the same wrong clock.
   */
  void pass(Slicer slice, long horizonMillis, boolean isCaughtUp) {
    long millis = slice.lastMillis;
    if (lastMillis == Backlog.UNKNOWN || leapsTo(millis) || isLate(millis)) {
      long before = slice.count > 1 ? slice.lastButOneMillis : lastRecordMillis;
      long byRecord = Math.clamp(lastMillis, Math.min(millis, before), Math.max(millis, before));
      long byBatch =
          leastFrom(lastMillis, following().mapToLong(DefaultRecordBatch::maxTimestamp))
              .orElse(isCaughtUp ? SourceReader.UNLIMITED : Math.max(lastMillis, lastBatchMillis));
      millis = Math.min(byRecord, byBatch);
    }
    lastMillis = Math.min(millis, horizonMillis);
    lastRecordMillis = Math.min(slice.lastMillis, horizonMillis);
    lastBatchMillis = slice.end == Slicer.End.BATCH ? slice.lastMillis : lastBatchMillis;
  }

  /** Returns about when the first batch begins. */
  long startMillis() {
    return Math.min(
        firstTimes.of(batch(0)),
        leastFrom(lastMillis, firstTimes(following())).orElse(SourceReader.UNLIMITED));
  }

  /** See {@link PartitionBuffer#dueMillis}. */
  Due due(long ownMillis, long[] later) {
    long[] firsts = following().mapToLong(this::voteOf).toArray();
    long[] next = Arrays.copyOf(later, Math.min(MOST_VOTES, later.length + firsts.length));
    System.arraycopy(firsts, 0, next, later.length, next.length - later.length);
    long millis = Math.min(ownMillis, Math.min(vote(next), vote(firsts)));
    return new Due(millis, next.length < LEAST_VOTES || (firsts.length == 0 && leapsTo(millis)));
  }

  /**
   * Returns about when the batch with an index ends. Its greatest time may be a stray one, so those
   * that follow it vote, or else the last. They are few beside those before it, so that the outcome
   * lies near.
   */
  long endMillis(int index, int batches) {
    int votes = Math.clamp(index / 4, LEAST_VOTES_ON_END, MOST_VOTES);
    int from = Math.max(0, Math.min(index + 1, batches - votes));
    long[] firsts = firstTimes(held.get().skip(from).limit(votes)).toArray();
    return firsts.length <= LEAST_VOTES
        ? Long.MIN_VALUE
        : Math.min(batch(index).maxTimestamp(), vote(firsts));
  }

  /**
   * Returns about when the first batch ends, whatever late records follow it: at the next start of
   * a batch that is not past yet. Without one, its rest is taken to go on at the pace so far.
   */
  long endOfFirstMillis(long position, long oldestMillis) {
    DefaultRecordBatch first = batch(0);
    double pace =
        Math.max(0, (double) oldestMillis - firstTimes.of(first))
            / Math.max(1, position - first.baseOffset());
    return Math.min(
        first.maxTimestamp(),
        leastFrom(oldestMillis, firstTimes(following()))
            .orElse((long) (oldestMillis + pace * (first.nextOffset() - position))));
  }

  /**
   * Counts about so many unread records by when their batches end, in a few steps. A batch ends no
   * later than the next begins, whatever its greatest time. Late ones tell nothing of the pace
   * ahead, and are left out.
   */
  void countByEnd(long position, long oldestMillis, long events, Map<Long, Long> counts) {
    Iterator<DefaultRecordBatch> later = held.get().iterator();
    DefaultRecordBatch next = later.hasNext() ? later.next() : null;
    long counted = 0;
    long step = 0;
    while (next != null && counted < events) {
      DefaultRecordBatch batch = next;
      next = later.hasNext() ? later.next() : null;
      step += Math.min(batch.countOrNull(), batch.nextOffset() - position);
      if (next == null || step >= events / STEPS) {
        long nextMillis = next == null ? SourceReader.UNLIMITED : voteOf(next);
        long endMillis = Math.min(batch.maxTimestamp(), nextMillis);
        if (endMillis >= oldestMillis) {
          counts.merge(endMillis, step, Long::sum);
          counted += step;
        }
        step = 0;
      }
    }
  }

  /** A batch that only begins with a late record is not late, and pulls no record ahead. */
  private long voteOf(DefaultRecordBatch batch) {
    return isLate(firstTimes.of(batch)) ? batch.maxTimestamp() : firstTimes.of(batch);
  }

  private boolean isLate(long millis) {
    return leaps(millis, lastMillis);
  }

  private boolean leapsTo(long millis) {
    return lastMillis != Backlog.UNKNOWN && leaps(lastMillis, millis);
  }

  static boolean leaps(long fromMillis, long toMillis) {
    return (double) toMillis - fromMillis > LEAP_MILLIS;
  }

  /** Returns the median. A lone time counts only if it continues from the last one delivered. */
  private long vote(long[] times) {
    if (times.length < LEAST_VOTES) {
      return times.length == 1 && times[0] >= lastRecordMillis ? times[0] : SourceReader.UNLIMITED;
    }
    return median(times);
  }

  static long median(long[] times) {
    Arrays.sort(times);
    return times[times.length / 2];
  }

  private DefaultRecordBatch batch(int index) {
    return held.get().skip(index).findFirst().orElseThrow();
  }

  private Stream<DefaultRecordBatch> following() {
    return held.get().skip(1).limit(MOST_VOTES);
  }

  private static OptionalLong leastFrom(long fromMillis, LongStream times) {
    return times.filter(millis -> millis >= fromMillis).min();
  }

  private LongStream firstTimes(Stream<DefaultRecordBatch> batches) {
    return batches.mapToLong(firstTimes::of);
  }
}
