package io.tidemark.protocol;

import io.tidemark.plan.catalog.Watermark;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A source's watermark as it is committed with the offsets. Epochs overlap, so a value takes two
 * more commits to come into force: first readers must keep to it, and then operators may rely on
 * it.
 *
 * @param dueMicros the greatest that was reached before a look at the log found no further
 *     partition
 * @param reachedMicros the least watermark of the known partitions that are not idle, after this
 *     epoch. It is null in what releases before 0.5.0 committed.
 * @param floorMicros events before this are late in this epoch and all later ones
 * @param micros the one in force: all events in time from before it were read in earlier epochs
 * @param quietSinceMicros by partition, the cluster's time when it was last not known to be quiet,
 *     plus the leaps of that time since
 * @param cursors the partitions' watermarks at the offsets of the source, and of each new view
 * @param views for each view that skips late events, the watermark that its operators had in this
 *     epoch. They have finished with all events from before it.
 */
public record WatermarkProgress(
    long dueMicros,
    @Nullable Long reachedMicros,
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
          null,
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
  public long expectedMicros() {
    return reachedMicros == null ? dueMicros : Math.max(dueMicros, reachedMicros);
  }

  public long ofView(RelationId view) {
    return views.getOrDefault(view, Watermark.NONE);
  }

  /** Returns this for readers that replay nothing. */
  public WatermarkProgress withoutVerdicts() {
    return new WatermarkProgress(
        dueMicros,
        reachedMicros,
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
