package io.tidemark.dataflow.upsert;

import io.tidemark.plan.source.ChangePosition;
import org.jspecify.annotations.Nullable;

/**
 * What orders the records that an upsert key has in different partitions. The later time wins.
 * Debezium sends many changes in a millisecond, so their positions break a tie of times. Otherwise
 * the higher partition wins.
 *
 * @param partition -1 if none has had the key yet
 * @param millis the key's greatest time in the partition, up to the record
 * @param position null if the record has none, or it is not at hand
 */
record KeyClaim(long partition, long millis, @Nullable ChangePosition position) {
  /** Returns whether this record follows one that was taken before it. */
  boolean supersedes(KeyClaim held) {
    if (!tiesWith(held)) {
      return partition == held.partition || millis > held.millis;
    }
    return isGuessAgainst(held) ? partition > held.partition : held.precedes(this);
  }

  boolean tiesWith(KeyClaim other) {
    return partition != other.partition && millis == other.millis;
  }

  /** Returns whether only the partitions' numbers order two records. */
  boolean isGuessAgainst(KeyClaim other) {
    return tiesWith(other) && precedes(other) == other.precedes(this);
  }

  private boolean precedes(KeyClaim other) {
    return position != null && other.position != null && position.precedes(other.position);
  }
}
