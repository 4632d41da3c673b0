package io.tidemark.plan.progress;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.UnfilledReads;
import io.tidemark.plan.source.DecodingNotes;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.TailDoubt;
import java.util.Arrays;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a topic's truncation, its compaction and its registry.
 *
 * @param marks for each offset, as {@code TopicReader.mark} defines it
 * @param deletesGoneMillis compaction has been free to remove the deletes from before this wall
 *     time. It is 0 if the topic was never seen to be compacted.
 * @param deleteRetentions for each value of {@code delete.retention.ms} that may still remove a
 *     delete, the wall time until which the topic had it
 * @param holes null if there have been none
 * @param tailDoubts the partitions whose logs may have lost what was read, as of the last sighting
 * @param keysChecked false if an upsert source may have passed a gap without a comparison of its
 *     keys with the topic's, as releases before 0.5.0 did, and has had none since
 * @param unfilled null if there are none. Those that have led to a mark are struck off.
 * @param hasTrustedGap whether it has surely passed such a gap. Its rows are not served meanwhile.
 * @param leaderProofs by partition, where the mark alone does not do. It is null in what releases
 *     up to 0.5.0 stored.
 * @param tailPrints checksums of each partition's last records, by which a mirror is known, or 0
 * @param lastRecords the same of the very last one, with its time. Releases up to 0.6.0 kept none.
 * @param mirrors how many the source had followed when the marks and proofs were made
 * @param missingKeys null if there have been none, and no loss has been accepted
 */
@RecordBuilder
public record TopicState(
    int[] marks,
    long deletesGoneMillis,
    SortedMap<Long, Long> deleteRetentions,
    @Nullable LogHoles holes,
    SortedMap<Integer, TailDoubt> tailDoubts,
    boolean keysChecked,
    @Nullable UnfilledReads unfilled,
    boolean hasTrustedGap,
    @Nullable SortedMap<Integer, LeaderProof> leaderProofs,
    long[] tailPrints,
    long[] lastRecords,
    int mirrors,
    @Nullable MissingKeys missingKeys)
    implements ConnectorState, TopicStateBuilder.With {
  private static final TopicState EMPTY = new TopicState(new int[0], 0);

  /** Makes the state that an epoch is planned from. Its commit adds the rest. */
  public TopicState(int[] marks, long deletesGoneMillis) {
    this(
        marks,
        deletesGoneMillis,
        Collections.emptySortedMap(),
        null,
        Collections.emptySortedMap(),
        false,
        null,
        false,
        null,
        new long[0],
        new long[0],
        0,
        null);
  }

  /** Returns it for the topic that a source reads now. A mirror numbers its leaders for itself. */
  public TopicState inTopicOf(Relation.Source source) {
    int followed = Mirrors.of(source.options()).followed().size();
    if (followed == mirrors) {
      return this;
    }
    int[] none = new int[marks.length];
    Arrays.fill(none, -1);
    return withMarks(none)
        .withTailDoubts(new TreeMap<>())
        .withLeaderProofs(new TreeMap<>())
        .withMirrors(followed);
  }

  public static TopicState of(ConnectorState state) {
    return state instanceof TopicState own ? own : EMPTY;
  }

  @Override
  public ReaderOrders ordersToGoOn() {
    return new TopicOrders(marks, NeededRecords.NONE, null);
  }

  @Override
  public @Nullable TailDoubt doubtAbout(int partition) {
    return tailDoubts.get(partition);
  }

  @Override
  public boolean isTruncated() {
    return tailDoubts.containsValue(TailDoubt.TRUNCATED);
  }

  @Override
  public boolean mayBeCompacted() {
    return deletesGoneMillis != 0;
  }

  @Override
  public boolean hasMetCompaction() {
    return holes != null && holes.compacted();
  }

  @Override
  public boolean withholdsRows() {
    return hasTrustedGap;
  }

  @Override
  public boolean hasDroppedLargeValues() {
    return holes != null && holes.droppedLargeValues();
  }

  @Override
  public DecodingNotes notes() {
    return holes == null || holes.notes() == null ? DecodingNotes.NONE : holes.notes();
  }

  @Override
  public UnfilledReads unfilledReads() {
    return unfilled == null ? UnfilledReads.NONE : unfilled;
  }
}
