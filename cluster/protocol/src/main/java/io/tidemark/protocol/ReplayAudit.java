package io.tidemark.protocol;

import io.tidemark.plan.source.RejectedOffsets;

/**
 * How a replay's rejections compare with those of its source.
 *
 * @param from by partition, the offset from which they are compared. Further partitions have 0.
 * @param owed those of the source, less those of the replay. It is zero once the two are level, if
 *     they have judged all events alike.
 */
public record ReplayAudit(long[] from, RejectedOffsets.Tally owed) {
  public static boolean covers(long[] from, int partition, long offset) {
    return partition >= from.length || offset >= from[partition];
  }
}
