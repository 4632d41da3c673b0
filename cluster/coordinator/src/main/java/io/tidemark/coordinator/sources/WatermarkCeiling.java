package io.tidemark.coordinator.sources;

import io.tidemark.connectors.SourceMonitor.Sighting;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.runtime.Clock;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds each rise of a source's watermark back until a later look at the log shows no further
 * partition. Readers can go any distance between two looks, and all the events of a partition that
 * was added meanwhile would be late.
 */
final class WatermarkCeiling {
  private static final int MOST_RISES = 256;

  /** By wall time, what the known partitions had reached, as long as no look has followed. */
  private final NavigableMap<Long, Long> rises = new TreeMap<>();

  private final Clock clock;
  private long ceilingMicros = Watermark.NONE;

  WatermarkCeiling(Clock clock) {
    this.clock = clock;
  }

  /**
   * Takes what the known partitions had reached at a wall time, and returns how much of it is due.
   */
  long limit(long reachedMicros, int partitions, @Nullable Sighting sighting, long wallMillis) {
    // These were noted by a clock that was ahead.
    rises.tailMap(wallMillis).clear();
    if (rises.size() == MOST_RISES) {
      rises.pollLastEntry();
    }
    rises.put(wallMillis, reachedMicros);
    if (sighting == null
        || sighting.partitions() > partitions
        || sighting.askedMillis() > clock.wallMillis()) {
      return Watermark.NONE;
    }
    NavigableMap<Long, Long> seen = rises.headMap(sighting.askedMillis(), true);
    ceilingMicros = seen.values().stream().reduce(ceilingMicros, Math::max);
    seen.clear();
    return Math.min(reachedMicros, ceilingMicros);
  }
}
