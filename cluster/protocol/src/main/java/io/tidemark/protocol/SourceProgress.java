package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.UnfilledReads;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.progress.MissingKeys;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.TailDoubt;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a source's stream has been read.
 *
 * @param identity the log that the offsets belong to
 * @param origins where each partition began when it was first seen
 * @param offsets each partition's next offset
 * @param completeMillis the tables hold all events that could be read at this wall time
 * @param currentMillis the same with the events that waited behind open transactions, and the files
 *     that had not been found yet
 * @param beganMillis the wall time before which nothing was read, or 0 if that is not known
 * @param sightedMillis the source's name still stood for this log at this wall time, or 0
 * @param rejected null if an earlier release has read the source and the list is yet to be made
 * @param readingChange null if its options list no former way of reading values
 * @param watermark null if the source has none
 * @param newestMillis all events that have been read had arrived by this wall time. It is 0 in the
 *     commits of releases up to 0.6.0.
 * @param trail null unless it is too far behind another source
 */
@RecordBuilder
public record SourceProgress(
    String identity,
    long[] origins,
    long[] offsets,
    long completeMillis,
    long currentMillis,
    long beganMillis,
    long sightedMillis,
    @Nullable RejectedOffsets rejected,
    @Nullable ReadingChange readingChange,
    @Nullable WatermarkProgress watermark,
    ConnectorState connector,
    long newestMillis,
    @Nullable Trail trail)
    implements StreamProgress, SourceProgressBuilder.With {
  /** Makes the progress that an epoch is planned from. Its summary adds the rest. */
  public SourceProgress(
      String identity,
      long[] origins,
      long[] offsets,
      long completeMillis,
      long currentMillis,
      long beganMillis,
      ConnectorState connector) {
    this(
        identity,
        origins,
        offsets,
        completeMillis,
        currentMillis,
        beganMillis,
        0,
        null,
        null,
        null,
        connector,
        0,
        null);
  }

  /**
   * Returns the moment by which it counts as stale. Files are found only by looking, so that leaves
   * out the time that a healthy source has for it, which {@link #currentMillis} does not.
   */
  public long punctualMillis(Relation.Source source) {
    return FilePlace.isReadBy(source) ? completeMillis : currentMillis;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static SourceProgress of(Flat flat) {
    return new SourceProgress(
        flat.identity,
        flat.origins,
        flat.offsets,
        flat.completeMillis,
        flat.currentMillis,
        flat.beganMillis,
        flat.sightedMillis,
        flat.rejected,
        flat.readingChange,
        flat.watermark,
        flat.connector != null
            ? flat.connector
            : new TopicState(
                flat.marks,
                flat.deletesGoneMillis,
                flat.deleteRetentions,
                flat.holes,
                flat.tailDoubts,
                flat.keysChecked,
                flat.unfilled,
                flat.hasTrustedGap,
                flat.leaderProofs,
                flat.tailPrints,
                flat.lastRecords,
                flat.mirrors,
                flat.missingKeys),
        flat.newestMillis,
        flat.trail);
  }

  @JsonValue
  Flat flat() {
    TopicState topic = TopicState.of(connector);
    return new Flat(
        identity,
        origins,
        offsets,
        topic.marks(),
        completeMillis,
        currentMillis,
        beganMillis,
        topic.deletesGoneMillis(),
        topic.deleteRetentions(),
        sightedMillis,
        rejected,
        topic.holes(),
        readingChange,
        watermark,
        topic.tailDoubts(),
        topic.keysChecked(),
        topic.unfilled(),
        topic.hasTrustedGap(),
        topic.leaderProofs(),
        topic.tailPrints(),
        topic.mirrors(),
        connector instanceof TopicState ? null : connector,
        newestMillis,
        trail,
        topic.missingKeys(),
        topic.lastRecords());
  }

  /**
   * Its stored form, in which a topic's state stands among the other fields, as every release has
   * it. A new connector adds nothing here.
   *
   * @param connector null for a topic, and for any source of the releases up to 0.5.0
   */
  record Flat(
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
      @Nullable SortedMap<Integer, LeaderProof> leaderProofs,
      long[] tailPrints,
      int mirrors,
      @Nullable ConnectorState connector,
      long newestMillis,
      @Nullable Trail trail,
      @Nullable MissingKeys missingKeys,
      long[] lastRecords) {}
}
