package io.tidemark.plan.progress;

import io.tidemark.plan.catalog.Relation;
import org.jspecify.annotations.Nullable;

/**
 * A worker's share of one source's archive, which may be empty. The leader repeats it every second.
 *
 * @param cluster tells this cluster from all others, also from its restored copies
 * @param isClaimed whether a worker has found the archive begun, so that an empty store has lost it
 * @param offsets the committed ones, which the archive follows
 * @param logStarts where the topic's partitions begin, or none while it does not answer
 * @param archived how far the files have been reported to reach, or 0
 * @param agreed see {@link ArchiveStanding.Extent}
 * @param refusal why those offsets may never grow, or null
 * @param mayCollect false while a backfill may need what has expired
 * @param mayBeThinned whether the source is to go on in a topic that may be compacted
 * @param agreedMillis the time on which the cluster's clocks agree
 */
public record ArchiveOrder(
    Relation.Source source,
    long cluster,
    boolean isClaimed,
    int[] partitions,
    String identity,
    long[] origins,
    long[] offsets,
    ConnectorState connector,
    long[] logStarts,
    long[] archived,
    long[] agreed,
    @Nullable String refusal,
    boolean mayCollect,
    boolean mayBeThinned,
    long agreedMillis) {
  /** Tells the source from all others, also from itself in a restored copy. */
  public long writer() {
    return cluster + source.id().value();
  }

  /** Returns the time for a file's date. No single clock that is behind makes it expire early. */
  public long latestMillis(long ownMillis) {
    return Math.max(agreedMillis, ownMillis);
  }

  /** Returns the time by which files expire. No single clock that is ahead deletes any. */
  public long earliestMillis(long ownMillis) {
    return Math.min(agreedMillis, ownMillis);
  }

  /** Returns up to where the source has counted a partition, or may not get it from the topic. */
  public long neededBefore(int partition) {
    return mayBeThinned ? Long.MAX_VALUE : Math.max(offsets[partition], logStart(partition));
  }

  /** Returns 0 if that is not known. */
  public long logStart(int partition) {
    return partition < logStarts.length ? logStarts[partition] : 0;
  }
}
