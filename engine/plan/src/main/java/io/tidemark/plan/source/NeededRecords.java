package io.tidemark.plan.source;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that a reader must not miss: the deletes of an upsert source, and every event of one
 * that only appends. All times are by the leader's clock.
 *
 * @param nowMillis when this was worked out
 * @param sinceMillis the deletes that were written from this wall time on may be unread
 * @param goneBeforeMillis those that were written before this may be gone, by the log's settings at
 *     some earlier time. It is 0 if the log was never seen to be compacted.
 * @param firstOffsets where reading begins, or -1 for a partition in which it has begun. A delete
 *     that is gone before then has taken its key's earlier values with it.
 * @param waived the offsets whose records an operator has chosen to go on without
 * @param allEvents whether every event is needed, so that no time excuses a gap
 * @param unwatchedMillis when the latest time ended in which nobody saw the log's settings, or 0.
 *     The log may have been compacted then, even if it has yet to be seen so.
 * @param cleared the questions that the leader has answered, or null if nobody would answer any
 * @param leaderProofs by partition, or null if none are asked for
 */
@RecordBuilder
public record NeededRecords(
    long nowMillis,
    long sinceMillis,
    long goneBeforeMillis,
    long[] firstOffsets,
    List<SourceGaps.Gap> waived,
    boolean allEvents,
    long unwatchedMillis,
    @Nullable List<GapReport.Question> cleared,
    @Nullable SortedMap<Integer, LeaderProof> leaderProofs)
    implements NeededRecordsBuilder.With {
  public static final NeededRecords NONE =
      new NeededRecords(0, Long.MAX_VALUE, 0, new long[0], List.of());

  /** Describes the deletes that are needed. */
  public NeededRecords(
      long nowMillis,
      long sinceMillis,
      long goneBeforeMillis,
      long[] firstOffsets,
      List<SourceGaps.Gap> waived) {
    this(nowMillis, sinceMillis, goneBeforeMillis, firstOffsets, waived, false, 0, null, null);
  }

  /** Describes the needs of a source that only appends, which has none until it has a view. */
  public static NeededRecords events(
      boolean needed, long goneBeforeMillis, List<SourceGaps.Gap> waived) {
    return new NeededRecords(
        0, NONE.sinceMillis, goneBeforeMillis, new long[0], waived, needed, 0, null, null);
  }

  /** Returns what holds for a replay, which is told its needs by other means. */
  public NeededRecords forReplay() {
    return events(false, goneBeforeMillis, List.of());
  }

  /** Returns the same needs, of a log whose settings went unseen until a wall time. */
  public NeededRecords unwatchedUntil(long millis) {
    return withUnwatchedMillis(Math.min(millis, nowMillis));
  }

  /** Returns the same needs, for a reader whose questions the leader answers. */
  public NeededRecords clearing(List<GapReport.Question> questions) {
    return withCleared(questions);
  }

  /** Returns the same needs, with what the leader has committed of the partitions' leaders. */
  public NeededRecords provenBy(@Nullable SortedMap<Integer, LeaderProof> proofs) {
    return withLeaderProofs(proofs);
  }

  /** Returns whether only the record before an offset could show that a leader's log goes on. */
  public boolean needsProofAt(int partition, long offset, int leaderEpoch) {
    if (leaderProofs == null || !isAnyNeeded() || firstNeeded(partition, offset - 1) >= offset) {
      return false;
    }
    LeaderProof proof = leaderProofs.get(partition);
    return proof == null || !proof.covers(offset, leaderEpoch);
  }

  /**
   * Returns whether later orders may bring the proof that a partition lacks. A reader can meet a
   * new leader before the monitor has asked that one, and before its answer has been committed.
   */
  public boolean mayGetProofOf(int partition) {
    LeaderProof proof = leaderProofs == null ? null : leaderProofs.get(partition);
    return cleared != null && (proof == null || !proof.isOutdated());
  }

  public boolean isAnyNeeded() {
    return allEvents || sinceMillis != NONE.sinceMillis;
  }

  public boolean wasEverCompacted() {
    return goneBeforeMillis != 0;
  }

  public boolean beginsAt(int partition, long offset) {
    return partition < firstOffsets.length && firstOffsets[partition] == offset;
  }

  /** Returns the first offset, from the given one on, at which a record is needed. */
  public long firstNeeded(int partition, long offset) {
    return waived.stream()
        .filter(gap -> gap.partition() == partition)
        .mapToLong(SourceGaps.Gap::to)
        .reduce(offset, Math::max);
  }
}
