package io.tidemark.protocol;

import io.tidemark.plan.progress.ReaderReport;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one worker did in an epoch that it has sealed.
 *
 * @param mostEvents the largest number of events that one of its lanes read
 * @param changedBytes the size of the deltas of the shards that it leads, without empty ones
 * @param inputShare how much of its heap the readers' rows for one of its shards took, at most
 * @param written the builds whose transactions' writes have succeeded in it
 * @param storedRejections by source, what its shards hold, if the plan has asked for that
 * @param costs those of the paced and the new views, and of all views and sources that took much
 *     time
 * @param costNanos what all have cost together, also those that are left out
 */
public record EpochResult(
    long epoch,
    List<Reading> distinctReadings,
    List<RelationStatus> errors,
    int mostEvents,
    ReadingEffort effort,
    long changedBytes,
    double inputShare,
    SortedMap<RelationId, RejectedOffsets> storedRejections,
    List<RelationId> written,
    SortedMap<RelationId, ViewCost> costs,
    long costNanos,
    ReviewNeed reviewNeed,
    EpochTimes times) {
  /** Each heartbeat repeats the result, so it leaves out what has cost less. */
  public static final long LEAST_REPORTED_NANOS = 1_000_000;

  /** Returns a reading for each live reader and each new view. */
  public List<Reading> readings() {
    List<Reading> all = new ArrayList<>();
    for (Reading reading : distinctReadings) {
      all.add(reading.others.isEmpty() ? reading : reading.of(reading.view, List.of()));
      reading.others.forEach(view -> all.add(reading.of(view, List.of())));
    }
    return all;
  }

  public boolean changedRows() {
    return changedBytes > 0;
  }

  /**
   * Where one reader stood at the barrier.
   *
   * @param view the new view that it reads for, or null for the live reader
   * @param offsets the next offset of each of its partitions, or none of a source that is not read
   * @param failure why it has stopped for good
   * @param obstacle why one of its partitions waits for now
   * @param cutOff whether that is because this worker cannot fetch it, which another may
   * @param rejected what the live reader has rejected in the epoch
   * @param owed how the epoch has changed the audit of a replay
   * @param unmet how it has changed the cut of a replay
   * @param report what the reader tells its connector
   * @param watermark null if the source has none
   * @param others the further views of which all this holds, so that it is sent once
   */
  public record Reading(
      RelationId source,
      @Nullable RelationId view,
      SortedMap<Integer, Long> offsets,
      @Nullable SourceFailure failure,
      @Nullable String obstacle,
      boolean cutOff,
      RejectedOffsets rejected,
      RejectedOffsets.Tally owed,
      RejectedOffsets.Tally unmet,
      ReaderReport report,
      WatermarkProgress.@Nullable Report watermark,
      List<RelationId> others) {
    /** Returns the same for other views. */
    public Reading of(@Nullable RelationId first, List<RelationId> rest) {
      return new Reading(
          source, first, offsets, failure, obstacle, cutOff, rejected, owed, unmet, report,
          watermark, rest);
    }
  }
}
