package io.tidemark.storage.node;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The gaps in the epochs' numbers that a store's deltas have shown. Safe from any thread. */
final class SkippedEpochs {
  /** The epoch after each gap, by the one before it. Only a recovery makes one. */
  private final NavigableMap<Long, Long> gaps = new ConcurrentSkipListMap<>();

  void note(long predecessor, long epoch) {
    if (epoch > predecessor + 1) {
      gaps.put(predecessor, epoch);
    }
  }

  /** Returns at most how many epochs there are after one and up to another. */
  long countBetween(long after, long last) {
    long count = last - after;
    for (var gap : gaps.subMap(after, Math.max(after, last)).entrySet()) {
      count -= Math.min(gap.getValue(), last) - gap.getKey() - 1;
    }
    return count;
  }
}
