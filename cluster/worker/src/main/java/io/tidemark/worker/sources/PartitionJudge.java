package io.tidemark.worker.sources;

import io.tidemark.plan.catalog.Watermark;
import io.tidemark.protocol.Lookback;
import io.tidemark.protocol.TimedVerdicts;
import io.tidemark.protocol.WatermarkPlan;
import io.tidemark.types.RelationId;
import io.tidemark.types.Timestamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the late events of one partition, for the live reader and the replays. Lanes decode its
 * slices side by side, so each slice draws a ticket, and they are judged in that order. A replay
 * thereby also waits for the live reader's verdicts. Safe from any thread.
 */
final class PartitionJudge {
  private final int partition;
  private final RelationId live;
  private final Watermark rule;

  /** By the id of the source or of a new view. */
  private final Map<RelationId, Long> watermarks = new HashMap<>();

  private final List<TimedVerdicts.Verdict> verdicts = new ArrayList<>();
  private int firstOfEpoch;
  private long floorMicros;
  private long ceilingMicros;
  private long lateEvents;
  private long replayableFrom;

  /** See {@link Lookback}. */
  private long setAt;

  private long distance;
  private final AtomicLong tickets = new AtomicLong();
  private long served;

  PartitionJudge(int partition, RelationId source, Watermark rule) {
    this.partition = partition;
    this.live = source;
    this.rule = rule;
  }

  /** Prepares for an epoch. What it has judged since the plan's commit counts too. */
  synchronized void open(
      WatermarkPlan plan,
      List<TimedVerdicts.Verdict> committed,
      long committedOffset,
      List<RelationId> cursors) {
    watermarks.keySet().retainAll(cursors);
    cursors.forEach(
        cursor -> watermarks.merge(cursor, plan.committed().at(cursor, partition), Math::max));
    verdicts.removeIf(verdict -> verdict.lastOffset() < committedOffset);
    verdicts.addAll(
        0, committed.stream().filter(verdict -> verdict.lastOffset() < committedOffset).toList());
    firstOfEpoch = verdicts.size();
    floorMicros = plan.floorMicros();
    ceilingMicros = plan.clusterMicros() + rule.maxAheadMicros();
    lateEvents = 0;
    replayableFrom = plan.replayableFrom()[partition];
    Lookback.Seen seen = lookback().max(plan.committed().lookback().in(partition));
    setAt = seen.setAt();
    distance = seen.distance();
  }

  synchronized Lookback.Seen lookback() {
    return new Lookback.Seen(setAt, distance);
  }

  /** Notes that a new view stands where the live reader does. */
  synchronized void level(RelationId view) {
    watermarks.put(view, watermarkOf(live));
  }

  synchronized long watermarkOf(RelationId cursor) {
    return watermarks.getOrDefault(cursor, Watermark.NONE);
  }

  synchronized List<TimedVerdicts.Verdict> verdictsOfEpoch() {
    return List.copyOf(verdicts.subList(firstOfEpoch, verdicts.size()));
  }

  synchronized long lateEventsOfEpoch() {
    return lateEvents;
  }

  /** Returns the ticket of the next slice, which must be judged even if it has no rows. */
  long drawTicket() {
    return tickets.getAndIncrement();
  }

  /**
   * Waits for a ticket's turn, and then marks those of a range of rows that are late. The cursors
   * have the same watermark.
   */
  synchronized void judge(
      long ticket, SequencedCollection<RelationId> cursors, EventTimes events, int from, int to) {
    awaitTurn(ticket);
    try {
      if (from < to) {
        long before = watermarkOf(cursors.getFirst());
        long after =
            cursors.contains(live)
                ? judgeFirst(before, events, from, to)
                : judgeAgain(before, events, from, to);
        cursors.forEach(cursor -> watermarks.put(cursor, after));
      }
    } finally {
      served++;
      notifyAll();
    }
  }

  /** The earlier tickets' lanes are decoding, and wait for nothing but still earlier ones. */
  private void awaitTurn(long ticket) {
    try {
      while (served != ticket) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the lane was stopped", e);
    }
  }

  private long judgeFirst(long before, EventTimes events, int from, int to) {
    long watermark = before;
    int setter = -1;
    for (int row = from; row < to; row++) {
      long time = events.micros(row);
      if (events.hasNoTime(row) || time < Math.max(watermark, floorMicros)) {
        events.markLate(row);
        lateEvents++;
        if (!events.hasNoTime(row)) {
          noteSetter(events, setter);
          setter = -1;
          long offset = events.offset(row);
          if (time >= watermark || setAt < replayableFrom) {
            watermark = time >= watermark ? floorMicros : watermark;
            verdicts.add(new TimedVerdicts.Overtaken(partition, offset, watermark));
            setAt = offset;
          }
          distance = Math.max(distance, offset - setAt);
        }
      } else if (raises(watermark, events, row)) {
        if (time > ceilingMicros) {
          noteAhead(
              new TimedVerdicts.Ahead(partition, events.offset(row), events.offset(row), time));
        } else {
          watermark = time - rule.delayMicros();
          setter = row;
        }
      }
    }
    noteSetter(events, setter);
    return watermark;
  }

  private void noteSetter(EventTimes events, int row) {
    if (row >= 0) {
      setAt = events.offset(row);
    }
  }

  /** An epoch has one ceiling, so one verdict covers all of its events. */
  private void noteAhead(TimedVerdicts.Ahead event) {
    if (verdicts.size() > firstOfEpoch
        && verdicts.getLast() instanceof TimedVerdicts.Ahead earlier) {
      verdicts.set(verdicts.size() - 1, earlier.through(event));
    } else {
      verdicts.add(event);
    }
  }

  /** The verdicts are in the order of their offsets, and do not overlap. */
  private long judgeAgain(long before, EventTimes events, int from, int to) {
    long watermark = before;
    int next = 0;
    for (int row = from; row < to; row++) {
      long time = events.micros(row);
      long offset = events.offset(row);
      while (next < verdicts.size() && verdicts.get(next).lastOffset() < offset) {
        next++;
      }
      TimedVerdicts.Verdict verdict = next < verdicts.size() ? verdicts.get(next) : null;
      if (verdict instanceof TimedVerdicts.Overtaken(_, long at, long micros) && at == offset) {
        watermark = Math.max(watermark, micros);
      }
      if (events.hasNoTime(row) || time < watermark) {
        events.markLate(row);
      } else if (raises(watermark, events, row)
          && !(verdict instanceof TimedVerdicts.Ahead ahead
              && offset >= ahead.firstOffset()
              && time >= ahead.leastMicros())) {
        watermark = time - rule.delayMicros();
      }
    }
    return watermark;
  }

  /** Returns whether an event raises the watermark, as far as the log alone can tell. */
  private boolean raises(long watermark, EventTimes events, int row) {
    long time = events.micros(row);
    if (time <= watermark + rule.delayMicros() || !Timestamps.isFinite(time)) {
      return false;
    }
    long recordMillis = events.recordMillis(row);
    return recordMillis < 0 || Math.ceilDiv(time - rule.maxAheadMicros(), 1000) <= recordMillis;
  }
}
