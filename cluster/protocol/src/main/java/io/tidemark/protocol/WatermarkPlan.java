package io.tidemark.protocol;

import io.tidemark.types.RelationId;
import java.util.SortedMap;

/**
 * What workers need of one source's watermark in an epoch.
 *
 * @param clusterMicros the cluster's time as the epoch opens
 * @param committed as of the latest commit, from which the readers' starts are too
 * @param views see {@link WatermarkProgress#views}
 * @param replayableFrom by partition, the offset before which no new replay can read. An event that
 *     is late because of one from there needs a verdict.
 * @param firstOffsets where the new views begin to count. Earlier events only set their watermarks.
 */
public record WatermarkPlan(
    long clusterMicros,
    WatermarkProgress committed,
    SortedMap<RelationId, Long> views,
    long[] replayableFrom,
    SortedMap<RelationId, long[]> firstOffsets) {
  /** Returns the time before which the epoch's live events are late in every partition. */
  public long floorMicros() {
    return committed.dueMicros();
  }
}
