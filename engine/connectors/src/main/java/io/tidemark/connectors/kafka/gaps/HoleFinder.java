package io.tidemark.connectors.kafka.gaps;

import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.LogHoles.FirstRead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Notes the {@link LogHoles} in what a reader fetches. Until it is told to watch, it notes only
 * that there are some. Safe from any thread.
 */
public final class HoleFinder {
  /** How far a partition has been fetched, and the greatest time before that. */
  private record Reached(long offset, long greatestMillis) {}

  private final Map<Integer, Reached> reached = new HashMap<>();

  /** By partition, the broker whose replica this reader has surveyed. */
  private final Map<Integer, Integer> surveyedAt = new HashMap<>();

  /** By partition, the deletes that its first survey saw, if this reader has seen them all. */
  private final Map<Integer, SeenDeletes> seenDeletes = new HashMap<>();

  private long knownMillis;
  private volatile boolean watching;
  private volatile LogHoles all = LogHoles.NONE;

  public synchronized void watch(LogHoles known, long[] committed) {
    watching = true;
    knownMillis = Math.max(knownMillis, known.latestMillis());
    all = all.after(committed).plus(known);
    seenDeletes.keySet().removeIf(partition -> all.firstReadOf(partition) == null);
  }

  public LogHoles all() {
    return all;
  }

  /**
   * Returns the survey that has to be made before a fetch from an offset can be {@linkplain #search
   * searched}, or null.
   *
   * @param first as in that method
   */
  public synchronized @Nullable GapSurvey surveyFor(
      int broker, int partition, long offset, FetchedBatches fetched, long logEnd, boolean first) {
    if (watching && first && !fetched.all().isEmpty()) {
      note(new FirstRead(partition, offset, logEnd, FirstRead.UNSURVEYED));
    }
    FirstRead read = all.firstReadOf(partition);
    if (read == null) {
      return null;
    } else if (read.cleanBefore() == FirstRead.UNSURVEYED) {
      return fetched.hasGapBetween(offset, read.to()) ? new GapSurvey(broker, read, offset) : null;
    }
    // Each replica is cleaned by itself, so another one may have fewer gaps.
    return offset < read.cleanBefore() && !Objects.equals(surveyedAt.get(partition), broker)
        ? new GapSurvey(
            broker,
            new FirstRead(partition, offset, read.cleanBefore(), 0, 0, read.deletes()),
            offset)
        : null;
  }

  /** Returns whether a survey has shown that a fetch's gaps hide nothing from this source. */
  public synchronized boolean hasOnlyOldGaps(int partition, long offset, FetchedBatches fetched) {
    long cleanBefore = cleanBefore(partition);
    FirstRead read = all.firstReadOf(partition);
    if (read == null || offset >= cleanBefore || fetched.hasGapFrom(cleanBefore)) {
      return false;
    }
    SeenDeletes seen = seenDeletes.get(partition);
    return offset >= read.deletesBefore()
        || !fetched.hasGapFrom(offset)
        || (seen != null && seen.areAllIn(offset, fetched));
  }

  /** Ends a fetch with gaps where its part of the {@link SeenDeletes} ends. */
  public synchronized FetchedBatches upToEndOfPart(
      int partition, long offset, FetchedBatches fetched) {
    SeenDeletes seen = seenDeletes.get(partition);
    long end = seen == null ? 0 : seen.endOfPartAt(offset);
    return end > 0 && fetched.hasGapFrom(offset) && fetched.all().getFirst().baseOffset() < end
        ? fetched.before(end)
        : fetched;
  }

  /** Returns a survey that may yet show the gaps at an offset to be old, or null. */
  public synchronized @Nullable GapSurvey surveyOfPart(int broker, int partition, long offset) {
    SeenDeletes seen = seenDeletes.get(partition);
    LogHoles.Deletes part = seen == null ? null : seen.unlistedAt(offset);
    return part == null ? null : GapSurvey.ofPart(broker, partition, part);
  }

  private long cleanBefore(int partition) {
    FirstRead read = all.firstReadOf(partition);
    return read == null || read.cleanBefore() == FirstRead.UNSURVEYED
        ? 0
        : Math.min(read.to(), read.cleanBefore());
  }

  /** Takes a survey that is over. */
  public synchronized void note(GapSurvey survey) {
    int partition = survey.result().partition();
    LogHoles.Deletes part = survey.part();
    if (part != null) {
      Optional.ofNullable(seenDeletes.get(partition))
          .ifPresent(seen -> seen.list(part, survey.deletes));
      return;
    }
    if (survey.hasAllDeletes()) {
      seenDeletes.put(partition, survey.deletes);
    }
    surveyedAt.put(partition, survey.broker);
    note(survey.result());
  }

  private void note(FirstRead read) {
    all = all.plus(new LogHoles(read));
  }

  /**
   * Looks through the batches that a fetch from an offset has brought.
   *
   * @param first whether nothing was read from the partition before. What is gone by then has taken
   *     its key's earlier records in that partition with it.
   */
  public synchronized void search(
      int partition,
      long offset,
      FetchedBatches fetched,
      long logEnd,
      long nowMillis,
      boolean first) {
    if (fetched.all().isEmpty()) {
      return;
    }
    boolean hasGap = fetched.hasGapFrom(offset);
    all = hasGap ? all.plus(LogHoles.COMPACTED) : all;
    if (!watching) {
      return;
    }
    if (first && offset > 0) {
      add(LogHoles.Hole.beforeStart(partition, offset));
    }
    long earlierMillis = first ? 0 : greatestMillisBefore(partition, offset);
    // Producers' clocks may go back. A time that is still ahead must not put all rows in doubt.
    long millis =
        Math.max(Math.min(earlierMillis, nowMillis), fetched.all().getFirst().maxTimestamp());
    for (LogHoles.Hole hole : all.holes()) {
      if (hole.isUndated() && hole.partition() == partition && hole.from() <= offset) {
        add(partition, hole.from(), hole.to(), millis);
      }
    }
    FirstRead read = all.firstReadOf(partition);
    long firstReadEnd = read == null ? 0 : read.to();
    long cleanBefore = cleanBefore(partition);
    long from = offset;
    for (DefaultRecordBatch batch : hasGap ? fetched.all() : List.<DefaultRecordBatch>of()) {
      millis = Math.max(millis, batch.maxTimestamp());
      if (FetchedBatches.hasGap(batch, from)) {
        if (from < firstReadEnd) {
          add(new LogHoles.Hole(partition, from, firstReadEnd, LogHoles.Hole.BEFORE_READING));
        }
        if (from < cleanBefore) {
          // A key with a row has had other bytes, whose records compaction has kept apart.
          add(new LogHoles.Hole(partition, from, cleanBefore, LogHoles.Hole.AFTER_ALL_ROWS));
        }
        if (fetched.hasGapFrom(Math.max(from, cleanBefore))) {
          add(partition, Math.max(from, cleanBefore), logEnd, millis);
        }
        break;
      }
      from = Math.max(from, batch.nextOffset());
    }
    long greatestMillis =
        fetched.all().stream()
            .mapToLong(DefaultRecordBatch::maxTimestamp)
            .reduce(earlierMillis, Math::max);
    reached.put(partition, new Reached(fetched.all().getLast().nextOffset(), greatestMillis));
    all = all.plus(new LogHoles(List.of(), false, greatestMillis, List.of()));
  }

  /** Of what other readers have fetched, only the whole source's greatest time is known. */
  private long greatestMillisBefore(int partition, long offset) {
    Reached own = reached.get(partition);
    return own != null && offset <= own.offset ? own.greatestMillis : knownMillis;
  }

  private void add(int partition, long from, long to, long nextMillis) {
    add(new LogHoles.Hole(partition, from, to, nextMillis + 1));
  }

  private void add(LogHoles.Hole hole) {
    all = all.plus(new LogHoles(List.of(hole)));
  }
}
