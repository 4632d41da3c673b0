package io.tidemark.dataflow.upsert;

import io.tidemark.plan.source.ChangePosition;
import org.jspecify.annotations.Nullable;

/**
 * What orders the records that an upsert key has in different partitions. The later time wins.
 * Debezium sends many changes in a millisecond, so their positions break a tie of times.
 *
 * @param partition {@link #NO_SINGLE_PARTITION} if none has had the key yet, or several are tied
 * @param millis the key's greatest time in the partition, up to the record
 * @param position null if the record has none, or it is not at hand
 */
record KeyClaim(long partition, long millis, @Nullable ChangePosition position) {
  static final int NO_SINGLE_PARTITION = -1;

  /** Returns whether this record is known to come before one that was taken earlier. */
  boolean isOlderThan(KeyClaim held) {
    if (partition == held.partition || tiesWith(held)) {
      return false;
    }
    return millis == held.millis ? precedes(held) : millis < held.millis;
  }

  /** Returns whether nothing orders two records. */
  boolean tiesWith(KeyClaim other) {
    return partition != other.partition
        && millis == other.millis
        && precedes(other) == other.precedes(this);
  }

  private boolean precedes(KeyClaim other) {
    return position != null && other.position != null && position.precedes(other.position);
  }
}
