package io.tidemark.storage;

import io.tidemark.types.Stamp;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * What the commit log says must stay readable.
 *
 * @param committed the latest committed epoch. It counts for a replica only if that replica's own
 *     chain of deltas contains this very stamp.
 * @param floor every epoch from this one on stays readable
 * @param pins so do these, which are sorted
 * @param isDropped tells the tables that no readable epoch has a use for
 * @param isInUse tells which of those epochs a serving node's own queries may be reading
 */
public record Retention(
    Stamp committed, long floor, long[] pins, Predicate<TableId> isDropped, LongPredicate isInUse) {
  public Retention(Stamp committed, long floor, long[] pins, Predicate<TableId> isDropped) {
    this(committed, floor, pins, isDropped, _ -> false);
  }
}
