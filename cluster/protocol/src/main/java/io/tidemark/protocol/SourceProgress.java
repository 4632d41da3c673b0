package io.tidemark.protocol;

import io.tidemark.plan.catalog.UnfilledReads;
import io.tidemark.plan.source.DecodingNotes;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.TailDoubt;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a source has been read.
 *
 * @param identity the log that the offsets belong to
 * @param origins where each partition began when it was first seen
 * @param offsets each partition's next offset
 * @param marks for each offset, as {@code SourceReader.mark} defines it
 * @param completeMillis the tables hold all events that could be read at this wall time
 * @param currentMillis the same with the events that waited behind open transactions
 * @param beganMillis the wall time before which nothing was read, or 0 if that is not known
 * @param deletesGoneMillis compaction has been free to remove the deletes from before this wall
 *     time. It is 0 if the topic was never seen to be compacted.
 * @param deleteRetentions for each value of {@code delete.retention.ms} that may still remove a
 *     delete, the wall time until which the topic had it
 * @param sightedMillis the source's name still stood for this log at this wall time, or 0
 * @param rejected null if an earlier release has read the source and the list is yet to be made
 * @param holes null if there have been none
 * @param readingChange null if its options list no former way of reading values
 * @param watermark null if the source has none
 * @param tailDoubts the partitions whose logs may have lost what was read, as of that sighting
 * @param keysChecked false if an upsert source may have passed a gap without a comparison of its
 *     keys with the topic's, as releases before 0.5.0 did, and has had none since
 * @param unfilled null if there are none. Those that have led to a mark are struck off.
 * @param hasTrustedGap whether it has surely passed such a gap. Its rows are not served meanwhile.
 * @param leaderProofs by partition, where the mark alone does not do. It is null in what releases
 *     up to 0.5.0 stored.
 */
public record SourceProgress(
    String identity,
    long[] origins,
    long[] offsets,
    int[] marks,
    long completeMillis,
    long currentMillis,
    long beganMillis,
    long deletesGoneMillis,
    SortedMap<Long, Long> deleteRetentions,
    long sightedMillis,
    @Nullable RejectedOffsets rejected,
    @Nullable LogHoles holes,
    @Nullable ReadingChange readingChange,
    @Nullable WatermarkProgress watermark,
    SortedMap<Integer, TailDoubt> tailDoubts,
    boolean keysChecked,
    @Nullable UnfilledReads unfilled,
    boolean hasTrustedGap,
    @Nullable SortedMap<Integer, LeaderProof> leaderProofs) {
  /** Makes the progress that an epoch is planned from. Its summary adds the rest. */
  public SourceProgress(
      String identity,
      long[] origins,
      long[] offsets,
      int[] marks,
      long completeMillis,
      long currentMillis,
      long beganMillis,
      long deletesGoneMillis) {
    this(
        identity,
        origins,
        offsets,
        marks,
        completeMillis,
        currentMillis,
        beganMillis,
        deletesGoneMillis,
        new TreeMap<>(),
        0,
        null,
        null,
        null,
        null,
        new TreeMap<>(),
        false,
        null,
        false,
        null);
  }

  /** Returns whether any of its readers has passed over records that compaction had removed. */
  public boolean hasMetCompaction() {
    return holes != null && holes.compacted();
  }

  /** See {@link LogHoles#droppedLargeValues}. */
  public boolean hasDroppedLargeValues() {
    return holes != null && holes.droppedLargeValues();
  }

  public DecodingNotes notes() {
    return holes == null || holes.notes() == null ? DecodingNotes.NONE : holes.notes();
  }
}
