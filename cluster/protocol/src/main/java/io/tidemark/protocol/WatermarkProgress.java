package io.tidemark.protocol;

import io.tidemark.plan.Watermark;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.LongStream;

/**
 * A source's watermark as it is committed with the offsets. Epochs overlap, so a value takes two
 * more commits to come into force: first readers must keep to it, and then operators may rely on
 * it.
 *
 * @param dueMicros the least watermark of the partitions that are not idle, after this epoch
 * @param floorMicros events before this are late in this epoch and all later ones
 * @param micros the one in force: all events in time from before it were read in earlier epochs
 * @param quietSinceMicros by partition, the cluster's time when it was last not known to be quiet
 * @param cursors the partitions' watermarks at the offsets of the source, and of each new view
 * @param views for each view that skips late events, the watermark that its operators had in this
 *     epoch. They have finished with all events from before it.
 */
public record WatermarkProgress(
    long dueMicros,
    long floorMicros,
    long micros,
    long[] quietSinceMicros,
    SortedMap<RelationId, long[]> cursors,
    SortedMap<RelationId, Long> views,
    TimedVerdicts verdicts,
    Lookback lookback,
    long lateEvents) {
  public static final WatermarkProgress NONE =
      new WatermarkProgress(
          Watermark.NONE,
          Watermark.NONE,
          Watermark.NONE,
          new long[0],
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          TimedVerdicts.NONE,
          Lookback.NONE,
          0);

  /**
   * What one reader has made of the times of an epoch's events. A replay reports only watermarks.
   *
   * @param partitions the watermark of each of its partitions
   */
  public record Report(
      SortedMap<Integer, Long> partitions,
      List<TimedVerdicts.Verdict> verdicts,
      SortedMap<Integer, Lookback.Seen> lookbacks,
      long lateEvents) {}

  /** Returns a partition's watermark at the offsets of the source or of a new view. */
  public long at(RelationId cursor, int partition) {
    long[] known = cursors.get(cursor);
    return known != null && partition < known.length ? known[partition] : Watermark.NONE;
  }

  /** Returns what is due once the leader has seen that the source has no further partitions. */
  public long expectedMicros(RelationId source) {
    return Math.max(
        dueMicros,
        LongStream.of(cursors.getOrDefault(source, new long[0])).min().orElse(Watermark.NONE));
  }

  public long ofView(RelationId view) {
    return views.getOrDefault(view, Watermark.NONE);
  }

  /** Returns this for readers that replay nothing. */
  public WatermarkProgress withoutVerdicts() {
    return new WatermarkProgress(
        dueMicros,
        floorMicros,
        micros,
        quietSinceMicros,
        cursors,
        views,
        TimedVerdicts.NONE,
        lookback,
        lateEvents);
  }
}
