package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.archive.Piece;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.batch.OpenBatch;
import io.tidemark.connectors.kafka.batch.StoredRecords;
import io.tidemark.connectors.kafka.batch.TransactionEnds;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.gaps.Clearance;
import io.tidemark.connectors.kafka.gaps.Continuity;
import io.tidemark.connectors.kafka.gaps.GapSurvey;
import io.tidemark.connectors.kafka.gaps.Moment;
import io.tidemark.connectors.records.TailPrint;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.source.GapReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * One partition from a seek on: the batches that are fetched but not yet delivered, still
 * compressed, and how far delivery has come. It is guarded by the lock of its {@link Partitions}.
 */
public final class PartitionBuffer {
  private static final long NO_ANSWER = -1;

  /** A batch, and the bytes that are free once it is read: batches of one fetch share an array. */
  private record Held(DefaultRecordBatch batch, @Nullable StoredRecords stored, long freedBytes) {}

  /** A fetch that waits for the markers of its transactions. */
  private record Unsettled(FetchedBatches fetched, Moment asked, boolean first) {}

  final String identity;
  final int index;
  long limit = SourceReader.UNLIMITED;

  /** Whether a slice is being cut from it. */
  boolean busy;

  boolean queued;

  /** Whether its next record waits for the decoder or for memory. */
  boolean waiting;

  /** Whether the decoder has named an obstacle to that record. */
  boolean stuck;

  /** Ranks it among the partitions of a fetch, which the broker fills in order. */
  long servedAt;

  /** The size of a recent batch. A fetch that allows less brings only useless bytes. */
  int batchBytes;

  /** Why it cannot be fetched, and since when. */
  @Nullable String trouble;

  long troubleNanos;

  /** Whether that trouble is the lack of an answer, and not an answer that refuses. */
  boolean unanswered;

  /** What has to be found out before anything more is fetched for its events. */
  @Nullable GapSurvey survey;

  /** The latest one, until the partition has caught up and that is spent. */
  @Nullable Clearance clearance;

  /** The end of the last fetch whose gaps only the topic's settings have excused, or 0. */
  long trustedBefore;

  /** Up to where it has turned to its source's archive. */
  long archiveEnd;

  /** Whether that is only for what compaction has removed, so that the log may do after all. */
  boolean isThinned;

  /** The fetch offset at which the archive was found to have nothing for a thinned log, or -1. */
  long unarchivedAt = -1;

  /** From where after that the archive has all records, or {@link Long#MAX_VALUE}. */
  long archivedFrom = Long.MAX_VALUE;

  final Continuity continuity = new Continuity();
  final Drought drought = new Drought();
  final TailPrint print = new TailPrint();

  private final FetchBudget budget;
  private final Deque<Held> batches = new ArrayDeque<>();
  private final TransactionEnds transactions = new TransactionEnds();
  private @Nullable Unsettled unsettled;
  private long heldBytes;
  private @Nullable OpenBatch resting;

  /** Whether its batches were given up while it was held back. */
  private boolean parked;

  /** Whether any batch has been fetched, with its transactions and gaps settled. */
  private boolean hasFetched;

  private long position;
  private long trialEnd;
  private long fetchOffset;
  private long stableEnd = NO_ANSWER;
  private @Nullable Moment deletesKnown;

  private int deliveredMark = TopicReader.NO_MARK;

  public PartitionBuffer(FetchBudget budget, String identity, int index, long offset) {
    this.budget = budget;
    this.identity = identity;
    this.index = index;
    position = offset;
    fetchOffset = offset;
  }

  long position() {
    return position;
  }

  /** See {@link Marks}. */
  int mark() {
    return deliveredMark;
  }

  void expect(int mark) {
    continuity.moveTo(mark);
    deliveredMark = mark;
  }

  long fetchOffset() {
    return fetchOffset;
  }

  /** Returns whether the last answer reached the log's end, so that a fetch may as well wait. */
  boolean isCaughtUp() {
    return stableEnd != NO_ANSWER && fetchOffset >= stableEnd;
  }

  boolean hasAnswered() {
    return stableEnd != NO_ANSWER;
  }

  /** Returns a moment before which no delete can matter that is still to be fetched. */
  @Nullable Moment deletesKnown() {
    return deletesKnown;
  }

  long heldBytes() {
    return heldBytes;
  }

  /**
   * Returns whether a leader has to pass the {@link LeaderEpochCheck} before the next fetch for
   * events. A search comes first, since its end may move the fetch offset.
   */
  boolean needsCheckUnder(int leaderEpoch) {
    return continuity.needsCheckUnder(leaderEpoch) && searchOffset() < 0;
  }

  /** Returns whether a fetch's first batch shows a leader that has yet to pass that check. */
  boolean needsCheckBefore(@Nullable RecordBatch first) {
    continuity.seeNext(first);
    return needsCheckUnder(TopicReader.NO_MARK);
  }

  /** See {@link Continuity#checkUnder}. */
  void checkUnder(int leaderEpoch, long endOffset) throws UnreadableLog {
    continuity.checkUnder(leaderEpoch, endOffset, fetchOffset);
    transactions.forgetAll();
  }

  /** See {@link Continuity#lookedBack}. */
  void lookedBack(@Nullable RecordBatch batch, boolean isInLog) throws UnreadableLog {
    continuity.lookedBack(batch, isInLog, fetchOffset);
    if (batch == null) {
      drought.end();
    }
    deliveredMark = Marks.withTruncation(deliveredMark, false);
  }

  boolean isHeldBack() {
    return position >= limit || waiting;
  }

  boolean isReady() {
    return !busy && !isHeldBack() && position < fetchOffset;
  }

  /** Returns whether reading cannot go on without a fetch. */
  boolean isStarved() {
    return batches.isEmpty() && !isHeldBack() && question() == null;
  }

  /**
   * Returns whether to fetch it now.
   *
   * @param looksAhead whether there is room for what lies past its limit
   */
  boolean wantsMore(long chunkBytes, boolean looksAhead) {
    return searchOffset() < 0
        && question() == null
        && (parked ? !isHeldBack() : heldBytes <= chunkBytes)
        && (looksAhead || fetchOffset < limit || batches.isEmpty());
  }

  /** Returns what the leader has to answer before the next fetch, or null. */
  GapReport.@Nullable Question question() {
    return clearance == null || clearance.offset() != fetchOffset ? null : clearance.question();
  }

  /** Returns whether it has nothing to deliver until a gap is cleared. */
  private boolean waitsAtGap() {
    return clearance != null && !clearance.isOver() && position == clearance.offset();
  }

  /** Takes the leader's answers, and forgets a clearance that is of no more use. */
  void review(List<GapReport.Question> cleared, long nowNanos) {
    if (clearance != null && clearance.endWait(cleared, nowNanos)) {
      survey = null;
    } else if (clearance != null && clearance.isSpent(nowNanos) && isCaughtUp() && survey == null) {
      clearance = null;
    }
  }

  /** Returns the clearance, if it still applies. */
  @Nullable Clearance clearanceAt(int broker, long unwatchedMillis) {
    if (clearance != null && !clearance.appliesTo(broker, fetchOffset, unwatchedMillis)) {
      clearance = null;
    }
    return clearance;
  }

  /** Begins to wait at a gap, behind which the log goes on to an offset at least. */
  void await(Clearance next, long end) {
    clearance = next;
    survey = next.surveyFor(fetchOffset);
    stableEnd = Math.max(stableEnd, end);
  }

  /** Returns where to look for the gaps or markers that the last fetch waits for, or else -1. */
  long searchOffset() {
    return survey != null ? survey.offset() : unsettled == null ? -1 : transactions.searchOffset();
  }

  /** Takes what a fetch from there has brought. */
  void searched(Iterable<? extends RecordBatch> later, long logEnd) {
    transactions.search(later);
    if (transactions.isSearching() && transactions.searchOffset() >= logEnd) {
      // The marker lies beyond what a new leader shows so far.
      abandonSearch();
    }
    settle();
  }

  /** Gives up the fetch that waits for markers, so that it is made again. */
  void abandonSearch() {
    transactions.forgetAll();
    if (unsettled != null) {
      free(unsettled.fetched.heapBytes());
      unsettled = null;
    }
  }

  /** Takes batches whose bytes the budget has granted, and which may be the first ever read. */
  void append(
      FetchedBatches fetched, long lastStableOffset, long logEnd, Moment asked, boolean first)
      throws UnreadableLog {
    continuity.requireOrder(fetched, fetchOffset);
    heldBytes += fetched.heapBytes();
    // It falls if an unread tail is lost. Kept higher, it would stand for an endless backlog.
    stableEnd = lastStableOffset < 0 ? stableEnd : lastStableOffset;
    transactions.forgetBefore(position);
    transactions.begin(fetched, logEnd);
    unsettled = new Unsettled(fetched, asked, first);
    settle();
  }

  /** Returns whether its next records have to come from the archive. */
  boolean isInArchive() {
    return fetchOffset < archiveEnd;
  }

  /** Turns to the archive up to an offset, before which the log has no records or only some. */
  void turnToArchive(long offset, long logEnd, boolean hasSome) {
    archiveEnd = offset;
    isThinned = hasSome;
    stableEnd = Math.max(stableEnd, Math.max(offset, logEnd));
    trouble = null;
    drought.end();
  }

  /** Takes all records up to an offset, whose bytes the budget has granted. */
  void appendArchived(Piece piece) {
    heldBytes += piece.heapBytes();
    piece
        .batches()
        .forEach(each -> batches.add(new Held(each.header(), each.records(), each.freedBytes())));
    fetchOffset = piece.next();
    continuity.moveTo(TopicReader.NO_MARK);
    hasFetched = true;
    parked = false;
  }

  /** Lets the last fetch be read, once it is known how all its transactions end. */
  private void settle() {
    Unsettled waited = unsettled;
    if (waited == null || transactions.isSearching()) {
      return;
    }
    unsettled = null;
    FetchedBatches fetched = transactions.finish(waited.fetched);
    free(waited.fetched.heapBytes() - fetched.heapBytes());
    if (!fetched.all().isEmpty()) {
      fetchOffset = Math.max(fetchOffset, fetched.all().getLast().nextOffset());
      continuity.moveTo(Marks.exact(fetched.all().getLast().partitionLeaderEpoch()));
      hasFetched = true;
      parked = false;
    }
    int count = fetched.committed().size();
    for (int i = 0; i < count; i++) {
      long freedBytes = i == count - 1 ? fetched.heapBytes() : 0;
      batches.add(new Held(fetched.committed().get(i), null, freedBytes));
    }
    deletesKnown = waited.first || isCaughtUp() ? waited.asked : deletesKnown;
  }

  /** Returns the next slice to cut, or null if there was only a gap to pass. */
  Slicer.@Nullable Order nextOrder() {
    Held first = batches.peekFirst();
    if (first == null) {
      passGap();
      return null;
    }
    return new Slicer.Order(this, first.batch, first.stored, resting, position, limit, trialEnd);
  }

  /** Moves past a slice that was cut by the order. */
  void pass(Slicer.Order order, Slicer slice) {
    resting = slice.resting;
    waiting = slice.end == Slicer.End.WAIT;
    if (slice.count > 0) {
      position = slice.lastOffset + 1;
      print.append(slice.print, slice.count);
      deliveredMark = Marks.exact(order.batch().partitionLeaderEpoch());
    } else if (slice.end != Slicer.End.BATCH
        && Math.min(order.limit(), slice.nextOffset) > position) {
      position = Math.min(order.limit(), slice.nextOffset);
      deliveredMark = Marks.atMost(order.batch().partitionLeaderEpoch());
    }
    if (slice.end == Slicer.End.BATCH) {
      free(batches.remove().freedBytes);
      if (batches.isEmpty()) {
        passGap();
      }
    }
  }

  /** Stays before a tentative slice, whose batch will be unpacked again. */
  void takeBack(Slicer slice) {
    trialEnd = slice.lastOffset + 1;
    close(slice.resting);
  }

  private void close(@Nullable OpenBatch rested) {
    OpenBatch open = budget.resume(rested);
    if (open != null) {
      open.close();
    }
    resting = null;
  }

  /** Gives up the batches, which will be fetched again when they can be read. */
  void park() {
    close(resting);
    free(heldBytes);
    batches.clear();
    deletesKnown = fetchOffset == position ? deletesKnown : null;
    unsettled = null;
    if (fetchOffset != position) {
      fetchOffset = position;
      continuity.moveTo(deliveredMark);
    }
    parked = true;
  }

  /** Returns how many offsets the log has past the position. It is 0 only at the log's end. */
  long eventsLeft() {
    return batches.isEmpty() && isCaughtUp() ? 0 : Math.max(1, stableEnd - position);
  }

  /** Returns whether the broker has shown what follows the seek. */
  boolean hasBegun() {
    return hasFetched || isCaughtUp() || waitsAtGap();
  }

  private void passGap() {
    if (Math.min(limit, fetchOffset) > position) {
      position = Math.min(limit, fetchOffset);
      deliveredMark =
          position == fetchOffset ? continuity.mark() : Marks.atMost(continuity.lastEpoch());
    }
  }

  private void free(long count) {
    if (count > 0) {
      heldBytes -= count;
      budget.fetched.giveBack(count);
    }
  }
}
