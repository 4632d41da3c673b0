package io.tidemark.protocol;

import io.tidemark.types.RelationId;
import java.util.SortedMap;

/**
 * What workers need of one source's watermark in an epoch.
 *
 * @param clusterMicros the cluster's time as the epoch opens
 * @param committed as of the latest commit, from which the readers' starts are too
 * @param views see {@link WatermarkProgress#views}
 */
public record WatermarkPlan(
    long clusterMicros, WatermarkProgress committed, SortedMap<RelationId, Long> views) {
  /** Returns the time before which the epoch's live events are late in every partition. */
  public long floorMicros() {
    return committed.dueMicros();
  }
}
