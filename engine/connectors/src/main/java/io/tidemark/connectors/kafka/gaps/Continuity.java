package io.tidemark.connectors.kafka.gaps;

import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.source.SourceFailure;
import java.util.Optional;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a new leader's log goes on from what was fetched of a partition. If it was
 * truncated and has grown back, there are events before the fetch offset that nobody has read.
 *
 * <p>The leader first says where the epoch of the last record fetched ends. Then that record is
 * fetched again. If compaction has removed it, the leader also says where the epoch begins: a
 * replica remembers its epochs when it cleans its log, but a later copy has only the records to go
 * by. It is guarded as its {@link io.tidemark.connectors.kafka.PartitionBuffer} is.
 */
public final class Continuity {
  /** The {@linkplain Marks mark} of the fetch offset. */
  private int mark = TopicReader.NO_MARK;

  private int leastNextEpoch = TopicReader.NO_MARK;

  /** Whether the record before the fetch offset has to be looked at again before any other. */
  private boolean looksBack;

  /** Whether the leader has yet to say where the last epoch begins. */
  private boolean asksForStart;

  /** The epoch of the latest leader whose log is known to have all that was fetched. */
  private int checkedEpoch = TopicReader.NO_MARK;

  /** The epoch of the record after the fetch offset, in case the metadata names no such leader. */
  private int shownEpoch = TopicReader.NO_MARK;

  /** The offset before which a copy of the log has no trace of the last epoch, or -1. */
  private volatile long unprovenAt = -1;

  /** The epoch of a later leader that has nothing of the last record read, or -1. */
  private volatile int tracelessEpoch = TopicReader.NO_MARK;

  /** The epoch of a later leader that has that very record, or -1. */
  private int witnessEpoch = TopicReader.NO_MARK;

  public int tracelessEpoch() {
    return tracelessEpoch;
  }

  public int witnessEpoch() {
    return witnessEpoch;
  }

  public int mark() {
    return mark;
  }

  /** Takes the mark of a new fetch offset. */
  public void moveTo(int newMark) {
    mark = newMark;
    leastNextEpoch = TopicReader.NO_MARK;
    looksBack = Marks.wasTruncated(mark);
    tracelessEpoch = TopicReader.NO_MARK;
    witnessEpoch = TopicReader.NO_MARK;
    asksForStart = false;
  }

  /** Returns the leader epoch under which the record before the fetch offset was written, or -1. */
  public int lastEpoch() {
    return Marks.leaderEpoch(mark);
  }

  /** Returns that epoch, if a fetch is to name it. */
  public Optional<Integer> epochToName() {
    return Optional.of(lastEpoch()).filter(epoch -> epoch >= 0 && leastNextEpoch < 0 && !looksBack);
  }

  /** Notes the first batch of a fetch, if it has any. */
  public void seeNext(@Nullable RecordBatch first) {
    shownEpoch = first == null ? TopicReader.NO_MARK : first.partitionLeaderEpoch();
  }

  public boolean needsCheckUnder(int leaderEpoch) {
    return asksForStart
        || (lastEpoch() >= 0
            && Math.max(leaderEpoch, shownEpoch) > Math.max(lastEpoch(), checkedEpoch));
  }

  /**
   * Returns the epoch whose end the {@link io.tidemark.connectors.kafka.LeaderEpochCheck} asks for.
   * One begins where any earlier one ends, but -1 stands for none.
   */
  public int epochToCheck() {
    return !asksForStart ? lastEpoch() : lastEpoch() == 0 ? -2 : lastEpoch() - 1;
  }

  /** Takes where that epoch ends in a leader's log, or -1 if that has no such place. */
  public void checkUnder(int leaderEpoch, long endOffset, long fetchOffset) throws UnreadableLog {
    if (asksForStart) {
      asksForStart = false;
      unprovenAt = endOffset < fetchOffset ? -1 : fetchOffset;
      return;
    }
    if (Math.max(0, endOffset) < fetchOffset) {
      throw endOffset < 0
          ? truncation(fetchOffset)
          : UnreadableLog.truncated(endOffset, fetchOffset);
    }
    checkedEpoch = Math.max(leaderEpoch, shownEpoch);
    // A log that never had that epoch names the end of an earlier one.
    looksBack = fetchOffset > 0;
  }

  /**
   * Stops naming the last leader epoch in fetches, since the broker has no record of it. The
   * batches on both sides of the fetch offset then have to show that the log is the same.
   */
  public void hideLastEpoch(long fetchOffset) {
    leastNextEpoch = lastEpoch();
    looksBack = fetchOffset > 0;
  }

  /** Checks the batches that follow the fetch offset. */
  public void requireOrder(FetchedBatches fetched, long fetchOffset) throws UnreadableLog {
    if (!fetched.all().isEmpty()
        && fetched.all().getFirst().partitionLeaderEpoch() < leastNextEpoch) {
      throw truncation(fetchOffset);
    }
  }

  public boolean looksBack() {
    return looksBack;
  }

  /**
   * Takes the batch that now holds or follows the last record read, or null if there is none. Once
   * a leader has lacked that record, only the record itself shows that another has brought it back.
   *
   * @param isInLog false if the log begins after that record
   */
  public void lookedBack(@Nullable RecordBatch batch, boolean isInLog, long fetchOffset)
      throws UnreadableLog {
    boolean isEarlier = batch != null && batch.partitionLeaderEpoch() < lastEpoch();
    boolean isLater = batch != null && batch.partitionLeaderEpoch() > lastEpoch();
    if ((isEarlier && Marks.isExact(mark))
        || (Marks.wasTruncated(mark) && (batch == null || isLater))) {
      throw truncation(fetchOffset);
    }
    boolean isGone = batch == null ? !isInLog : batch.baseOffset() >= fetchOffset;
    tracelessEpoch =
        isGone && Marks.isExact(mark) && checkedEpoch > lastEpoch()
            ? checkedEpoch
            : TopicReader.NO_MARK;
    boolean isSame = batch != null && !isGone && !isEarlier && !isLater;
    witnessEpoch =
        isSame && Marks.isExact(mark) && checkedEpoch > lastEpoch()
            ? checkedEpoch
            : TopicReader.NO_MARK;
    // An epoch that had no record leaves no trace in any replica.
    asksForStart = isLater && Marks.isExact(mark);
    looksBack = false;
    mark = Marks.withTruncation(mark, false);
  }

  /**
   * Returns from where a gap counts in a fetch at an offset. A copy of a compacted log dates a
   * leader by its first record that is left, so that leader may have begun earlier.
   */
  public long firstUnread(long offset) {
    return offset == unprovenAt ? offset - 1 : offset;
  }

  private static UnreadableLog truncation(long fetchOffset) {
    return new UnreadableLog(
        SourceFailure.Kind.TRUNCATED,
        "the log was truncated after it had been read up to " + fetchOffset);
  }
}
