package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import io.tidemark.connectors.kafka.gaps.Clearance;
import io.tidemark.connectors.kafka.gaps.GapRule;
import io.tidemark.connectors.kafka.gaps.GapSurvey;
import io.tidemark.connectors.kafka.gaps.HoleFinder;
import io.tidemark.connectors.kafka.gaps.Moment;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.source.SourceFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Checks what a fetch brought for each partition, and adds it to that partition's buffer. */
final class FetchAnswers {
  private static final int MAX_DAMAGED_FETCHES = 3;

  /** How often to ask again a broker that knows of fewer leaders than the records read show. */
  private static final int MAX_OUTDATED_FETCHES = 200;

  /** What to do after an answer. */
  enum Next {
    GO_ON,
    /** The budget has no room for the batches, so they were dropped. */
    MAKE_ROOM,
    /** The broker refused, perhaps because the partition has another leader, or a proof is due. */
    RETRY
  }

  /**
   * Where a partition stood when it was asked for.
   *
   * @param searchOffset where the fetch looks for gaps or markers, or -1 if it is for events
   */
  record Asked(
      PartitionBuffer partition,
      long offset,
      int leaderEpoch,
      @Nullable Moment deletesKnown,
      boolean looksBack,
      long searchOffset)
      implements GapRule.Fetch {
    @Override
    public int index() {
      return partition.index;
    }

    @Override
    public long firstUnread() {
      return partition.continuity.firstUnread(offset);
    }

    long from() {
      return searchOffset >= 0 ? searchOffset : offset - (looksBack ? 1 : 0);
    }

    static Asked forSearch(PartitionBuffer partition) {
      return new Asked(
          partition,
          partition.fetchOffset(),
          TopicReader.NO_MARK,
          null,
          false,
          partition.searchOffset());
    }

    static Asked forCheck(PartitionBuffer partition) {
      return new Asked(
          partition, partition.fetchOffset(), partition.continuity.epochToCheck(), null, false, -1);
    }

    static Asked forEvents(PartitionBuffer partition) {
      return new Asked(
          partition,
          partition.fetchOffset(),
          partition.continuity.epochToName().orElse(TopicReader.NO_MARK),
          partition.deletesKnown(),
          partition.continuity.looksBack(),
          -1);
    }
  }

  final HoleFinder holes = new HoleFinder();
  final RangeCheck ranges;
  final LeaderEpochCheck leaderEpochs;

  private final TopicLink link;
  private final Partitions partitions;
  private final FetchBudget budget;
  private final GapRule gapRule;
  private final boolean hasArchive;
  private final Map<Integer, Integer> damagedFetches = new HashMap<>();
  private final Map<Integer, Integer> outdatedFetches = new HashMap<>();
  private volatile long[] wholeBefore = {};
  private volatile Places expected = new Places(new long[0], new int[0]);
  private volatile boolean fillsGaps;
  private long served;

  FetchAnswers(
      TopicLink link,
      Partitions partitions,
      FetchBudget budget,
      GapRule gapRule,
      boolean hasArchive) {
    this.link = link;
    this.partitions = partitions;
    this.budget = budget;
    this.gapRule = gapRule;
    this.hasArchive = hasArchive;
    ranges = new RangeCheck(link, partitions, this::isCurrent, hasArchive);
    leaderEpochs = new LeaderEpochCheck(link, partitions, this::isCurrent);
  }

  /** Has the archive asked from now on for what compaction has removed. Safe from any thread. */
  void fillGapsFromArchive() {
    fillsGaps = true;
  }

  void needsAllBefore(long[] offsets) {
    wholeBefore = offsets;
  }

  void expectBefore(Places places) {
    expected = places;
  }

  /** See {@link Drought#note}. */
  void noteYield(Asked asked, PartitionData data, boolean hadRoom, long tookNanos) {
    long end = asked.searchOffset() >= 0 ? data.highWatermark() : data.lastStableOffset();
    synchronized (partitions) {
      asked.partition().drought.note(data, asked.from(), end, hadRoom, tookNanos);
    }
  }

  Next take(Layout layout, Node leader, Moment sent, Asked asked, PartitionData data)
      throws UnreadableLog {
    PartitionBuffer partition = asked.partition();
    if (!isCurrent(asked)) {
      return Next.GO_ON;
    }
    Errors error = Errors.forCode(data.errorCode());
    if (asked.searchOffset() >= 0
        && (error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE)) {
      return search(asked, data, error == Errors.NONE);
    }
    if (asked.looksBack() && (error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE)) {
      return lookBack(asked, data);
    }
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      return outOfRange(layout, asked);
    }
    if (error != Errors.NONE) {
      partitions.trouble(partition, link.refusal(leader, error));
      return Next.RETRY;
    }
    if (FetchResponse.isDivergingEpoch(data)) {
      return diverged(asked, data.divergingEpoch().endOffset());
    }
    try {
      return append(leader, sent, asked, data);
    } catch (KafkaException e) {
      if (damagedFetches.merge(partition.index, 1, Integer::sum) >= MAX_DAMAGED_FETCHES) {
        throw new UnreadableLog("a batch from offset " + asked.offset() + " on is damaged", e);
      }
      return Next.GO_ON;
    }
  }

  private Next outOfRange(Layout layout, Asked asked) throws UnreadableLog {
    int index = asked.partition().index;
    if (asked.leaderEpoch() > layout.leaderEpochs().getOrDefault(index, Integer.MAX_VALUE)
        && outdatedFetches.merge(index, 1, Integer::sum) < MAX_OUTDATED_FETCHES) {
      link.refreshElsewhere();
      return Next.RETRY;
    }
    ranges.doubt(asked);
    return Next.RETRY;
  }

  /**
   * A replica that was copied from a compacted log knows nothing of a leader epoch whose records
   * are all gone. It then names an end that lies at or after what was read. So does one whose own
   * older records happen to end there, and only a look at the last of them tells the two apart.
   */
  private Next diverged(Asked asked, long endOffset) throws UnreadableLog {
    if (endOffset < asked.offset()) {
      throw UnreadableLog.truncated(endOffset, asked.offset());
    }
    synchronized (partitions) {
      asked.partition().continuity.hideLastEpoch(asked.offset());
    }
    return Next.GO_ON;
  }

  /** Whatever is wrong with the log shows in the next fetch for events. */
  private Next search(Asked asked, PartitionData data, boolean isInLog) {
    synchronized (partitions) {
      PartitionBuffer partition = asked.partition();
      partition.trouble = null;
      if (partition.survey != null) {
        return survey(partition, partition.survey, data, isInLog);
      }
      try {
        if (!isInLog || FetchResponse.isDivergingEpoch(data)) {
          partition.abandonSearch();
          return Next.RETRY;
        }
        partition.searched(FetchResponse.recordsOrFail(data).batches(), data.highWatermark());
      } catch (KafkaException _) {
        partition.abandonSearch();
        return Next.RETRY;
      }
      partitions.offer(partition);
      return Next.GO_ON;
    }
  }

  private Next survey(
      PartitionBuffer partition, GapSurvey survey, PartitionData data, boolean isInLog) {
    try {
      if (isInLog) {
        survey.take(FetchResponse.recordsOrFail(data).batches(), data.highWatermark());
      } else {
        survey.giveUp();
      }
    } catch (KafkaException _) {
      survey.giveUp();
    }
    if (survey.isOver()) {
      if (partition.clearance == null || !partition.clearance.note(survey)) {
        holes.note(survey);
      }
      partition.survey = null;
    }
    return Next.GO_ON;
  }

  private Next lookBack(Asked asked, PartitionData data) throws UnreadableLog {
    RecordBatch batch = ((MemoryRecords) FetchResponse.recordsOrFail(data)).firstBatch();
    synchronized (partitions) {
      // Other partitions may have left no room for a whole batch, or tiered storage may be slow.
      boolean hasNone =
          data.lastStableOffset() < asked.offset()
              || (data.lastStableOffset() == asked.offset()
                  && asked.partition().drought.isLasting());
      if (batch != null || (FetchResponse.recordsSize(data) == 0 && hasNone)) {
        asked.partition().lookedBack(batch, data.errorCode() == Errors.NONE.code());
      }
    }
    return Next.GO_ON;
  }

  private Next append(Node leader, Moment sent, Asked asked, PartitionData data)
      throws UnreadableLog {
    PartitionBuffer partition = asked.partition();
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    synchronized (partitions) {
      if (partition.needsCheckBefore(records.firstBatch())) {
        return Next.GO_ON;
      }
    }
    if (!gapRule.followsLastRecord(
        asked, partition.continuity.tracelessEpoch(), data.logStartOffset())) {
      return Next.RETRY;
    }
    Integer batchBytes = records.firstBatchSize();
    long granted = FetchedBatches.heapBytes(records);
    if (granted > 0 && !budget.fetched.tryTake(granted)) {
      return Next.MAKE_ROOM;
    }
    try {
      FetchedBatches brought =
          holes.upToEndOfPart(partition.index, asked.offset(), FetchedBatches.of(data, granted));
      Clearance clearance;
      synchronized (partitions) {
        clearance = partition.clearanceAt(leader.id(), gapRule.unwatchedMillis());
      }
      brought = clearance == null ? brought : clearance.cut(asked.offset(), brought);
      FetchedBatches fetched = gapRule.withoutSkippedGaps(asked.offset(), brought);
      if (fetched == null) {
        return Next.GO_ON;
      }
      boolean hasAsked = partition.unarchivedAt == asked.offset();
      boolean turnsToArchive = !hasAsked && wantsArchive(asked, fetched);
      if (hasAsked && fillsGaps && !fetched.all().isEmpty()) {
        // The rest may have gaps too, which the archive can fill.
        requireWhole(asked, fetched);
        FetchedBatches early = fetched.before(partition.archivedFrom);
        turnsToArchive = early.all().isEmpty();
        fetched = turnsToArchive ? fetched : early;
      }
      if (turnsToArchive) {
        synchronized (partitions) {
          partition.turnToArchive(
              fetched.all().getLast().nextOffset(), data.lastStableOffset(), true);
        }
        link.wakeUp();
        return Next.GO_ON;
      }
      requireWhole(asked, fetched);
      requireSameLog(partition.index, fetched);
      boolean first = gapRule.isFirst(asked);
      GapSurvey survey =
          holes.surveyFor(
              leader.id(), partition.index, asked.offset(), fetched, data.highWatermark(), first);
      if (survey == null
          && !holes.hasOnlyOldGaps(partition.index, asked.offset(), fetched)
          && gapRule.hasGap(asked, fetched)) {
        survey =
            clearance == null
                ? holes.surveyOfPart(leader.id(), partition.index, asked.offset())
                : clearance.surveyFor(asked.offset());
        Function<Clearance.Request, Clearance> begin =
            request -> new Clearance(request, leader.id(), data.highWatermark(), sent);
        if (survey == null && !passesGap(asked, fetched, clearance, begin)) {
          return Next.GO_ON;
        }
      }
      if (survey != null) {
        synchronized (partitions) {
          partition.survey = survey;
        }
        return Next.GO_ON;
      }
      holes.search(
          partition.index,
          partition.continuity.firstUnread(asked.offset()),
          fetched,
          data.highWatermark(),
          sent.wallMillis(),
          first);
      synchronized (partitions) {
        if (isCurrent(asked)) {
          partition.append(fetched, data.lastStableOffset(), data.highWatermark(), sent, first);
          granted -= fetched.heapBytes();
          partition.trouble = null;
          partition.batchBytes = batchBytes == null ? partition.batchBytes : batchBytes;
          partition.servedAt = fetched.all().isEmpty() ? partition.servedAt : ++served;
          partitions.offer(partition);
        }
      }
      damagedFetches.remove(partition.index);
      outdatedFetches.remove(partition.index);
      return Next.GO_ON;
    } finally {
      if (granted > 0) {
        budget.fetched.giveBack(granted);
      }
    }
  }

  /** A live reader waits for its archive only at a gap at which it would otherwise stop. */
  private boolean wantsArchive(Asked asked, FetchedBatches fetched) {
    return hasArchive
        && (fillsGaps
            ? fetched.hasGapFrom(asked.offset())
            : gapRule.hasGap(asked, fetched) || lacksNeeded(asked, fetched));
  }

  private boolean lacksNeeded(Asked asked, FetchedBatches fetched) {
    long[] ends = wholeBefore;
    return asked.index() < ends.length
        && fetched.hasGapBetween(asked.offset(), ends[asked.index()]);
  }

  /**
   * Returns whether batches with a gap may be read. If not, they are fetched again later. A reader
   * that stays behind meets new gaps all the time. It waits at the first, and passes the others on
   * trust if the settings excuse them. The leader compares the keys again once it has caught up.
   */
  private boolean passesGap(
      Asked asked,
      FetchedBatches fetched,
      @Nullable Clearance clearance,
      Function<Clearance.Request, Clearance> begin)
      throws UnreadableLog {
    PartitionBuffer partition = asked.partition();
    if (clearance != null && clearance.covers(asked.offset(), fetched)) {
      return true;
    }
    GapRule.Verdict verdict = gapRule.judge(asked, fetched, clearance);
    if (!(verdict instanceof Clearance.Request request)) {
      return verdict == GapRule.Plain.PASS;
    }
    synchronized (partitions) {
      if (clearance != null) {
        partition.trustedBefore = fetched.all().getLast().nextOffset();
        return true;
      }
      partition.await(begin.apply(request), fetched.all().getLast().nextOffset());
      return false;
    }
  }

  /**
   * Records that have taken the place of lost ones were written under another leader: a later one,
   * or an earlier one that has come back with its own tail.
   */
  private void requireSameLog(int index, FetchedBatches fetched) throws UnreadableLog {
    Places places = expected;
    if (index >= places.marks().length || places.marks()[index] == TopicReader.NO_MARK) {
      return;
    }
    long end = places.offsets()[index];
    int mark = places.marks()[index];
    for (RecordBatch batch : fetched.all()) {
      int epoch = batch.partitionLeaderEpoch();
      if ((batch.baseOffset() < end && epoch > Marks.leaderEpoch(mark))
          || (batch.nextOffset() >= end
              && Marks.isExact(mark)
              && epoch < Marks.leaderEpoch(mark))) {
        throw UnreadableLog.truncated(Math.min(batch.baseOffset(), end - 1), end);
      }
    }
  }

  private void requireWhole(Asked asked, FetchedBatches fetched) throws UnreadableLog {
    if (lacksNeeded(asked, fetched)) {
      throw new UnreadableLog(
          SourceFailure.Kind.HISTORY_GONE,
          "compaction has removed events after offset %d; to count only those that are left, create the view WITH (history = 'available') or replace it WITH (history = 'discard'). %s"
              .formatted(asked.offset(), gapRule.adviceForRedpanda()));
    }
  }

  /** Returns whether the partition has neither been sought nor parked since. */
  private boolean isCurrent(Asked asked) {
    synchronized (partitions) {
      return partitions.has(asked.partition())
          && asked.partition().fetchOffset() == asked.offset()
          && asked.partition().searchOffset() == asked.searchOffset();
    }
  }
}
