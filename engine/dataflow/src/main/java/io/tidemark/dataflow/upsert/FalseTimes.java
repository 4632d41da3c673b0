package io.tidemark.dataflow.upsert;

import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Judges the record times of a batch of upserts that lie ahead of the epoch's. Only times order a
 * key's records in two partitions, so one from a fast clock could keep the key from a later record.
 */
final class FalseTimes {
  static final String REASON =
      "the key has records in two partitions, and one is dated ahead of the cluster's clock, so their order is not known: correct the clock that is wrong, and write the key again once the source has caught up";

  /** How far a record's time may lie from the epoch's, and still be of the present. */
  private static final long PRESENT_MILLIS = Duration.ofHours(1).toMillis();

  /** A time this far ahead is false. A nearer one may be right, and this node's clock slow. */
  private static final long FALSE_MILLIS = Duration.ofDays(365).toMillis();

  /** A record bears the epoch's clock out if it was written, and is dated, this close to it. */
  private static final long JUST_NOW_MILLIS = Duration.ofSeconds(10).toMillis();

  /** A time this far ahead of a clock that is borne out is false. */
  private static final long AHEAD_MILLIS = 3 * JUST_NOW_MILLIS;

  private final Batch batch;
  private final int width;
  private final long nowMillis;
  private final long[] times;

  /** Takes events that begin with so many columns of their source. */
  FalseTimes(Batch batch, int width, long nowMillis) {
    this.batch = batch;
    this.width = width;
    this.nowMillis = nowMillis;
    times = field(batch.columns(), Upserts.TIME_MILLIS);
  }

  /**
   * Forgets the stored times that are proven false. A record of the present follows one that was
   * read earlier, however far ahead that is dated. In a backlog, an old record looks like one of
   * the present to a clock that is slow.
   *
   * @param keys by row of the batch, its row in what is stored
   */
  void forget(Vector[] stored, int[] keys) {
    long[] storedMillis = field(stored, Upserts.TIME_MILLIS);
    for (int row = 0; row < batch.size(); row++) {
      long offMillis = Math.abs(times[row] - nowMillis);
      long aheadMillis = offMillis <= JUST_NOW_MILLIS && isNew(row) ? AHEAD_MILLIS : FALSE_MILLIS;
      if (offMillis <= PRESENT_MILLIS && storedMillis[keys[row]] > nowMillis + aheadMillis) {
        storedMillis[keys[row]] = Long.MIN_VALUE;
      }
    }
  }

  /** Returns the keys that have a time that is ahead, and records in several partitions. */
  BitSet contestedKeys(Vector[] stored, BytesVector known, int[] keys) {
    long[] storedMillis = field(stored, Upserts.TIME_MILLIS);
    Map<Integer, Long> partitionsAhead = new HashMap<>();
    long[] partitions = field(batch.columns(), Upserts.PARTITION);
    for (int row = 0; row < batch.size(); row++) {
      int key = keys[row];
      boolean isStored = !known.isNull(key);
      if (isAhead(times[row]) || (isStored && isAhead(storedMillis[key]))) {
        partitionsAhead.put(
            key, isStored ? field(stored, Upserts.PARTITION)[key] : partitions[row]);
      }
    }
    BitSet contested = new BitSet();
    for (int row = 0; !partitionsAhead.isEmpty() && row < batch.size(); row++) {
      if (partitionsAhead.getOrDefault(keys[row], partitions[row]) != partitions[row]) {
        contested.set(keys[row]);
      }
    }
    return contested;
  }

  /**
   * Returns whether a row's time and another partition's may be in the wrong order. Each is its
   * partition's greatest so far, which can hide a right time in the record that loses.
   *
   * @param rivalRow the other partition's last row, or a negative number if the batch has none
   * @param rivalIsStored whether the other was read before this batch
   */
  boolean mayMislead(int row, long millis, int rivalRow, long rivalMillis, boolean rivalIsStored) {
    long later = Math.max(millis, rivalMillis);
    long earlier = Math.min(millis, rivalMillis);
    int loser = millis > rivalMillis ? rivalRow : row;
    return (mayOvertake(later, earlier) || (loser >= 0 && mayOvertake(later, times[loser])))
        && !(rivalIsStored && millis > rivalMillis && isNew(row));
  }

  /**
   * Returns whether a time leads both the present and another time by more than those lie apart.
   * Two that are ahead alike come from one fast clock, or meet a slow one here.
   */
  private boolean mayOvertake(long later, long earlier) {
    return isAhead(later)
        && earlier > nowMillis - (later - nowMillis)
        && later - earlier > Math.max(AHEAD_MILLIS, earlier - nowMillis);
  }

  /** Returns whether a row is known to follow the records whose order was in doubt. */
  boolean endsDoubt(int row, long greatestMillis) {
    return isNew(row) || (times[row] > greatestMillis && !isAhead(times[row]));
  }

  private boolean isAhead(long millis) {
    return millis > nowMillis + AHEAD_MILLIS;
  }

  /** Returns whether the reader has just seen a record arrive. */
  private boolean isNew(int row) {
    long writtenAfterMillis = field(batch.columns(), Upserts.WRITTEN_AFTER_MILLIS)[row];
    return Math.abs(writtenAfterMillis - nowMillis) <= JUST_NOW_MILLIS;
  }

  private long[] field(Vector[] columns, int position) {
    return ((LongVector) columns[width + position]).values;
  }
}
