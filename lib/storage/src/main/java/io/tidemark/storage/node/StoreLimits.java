package io.tidemark.storage.node;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * What a store may take.
 *
 * @param minLogBytes the log may always grow to this, so that small stores seldom compact
 * @param burstLogBytes and to this, while that is no more than what the last while has logged
 * @param burst that while. As long as the disk has room, a replica is written no more often.
 */
public record StoreLimits(long memoryBytes, long minLogBytes, long burstLogBytes, Duration burst) {
  /** A restart replays the log, and takes the longer the fewer CPUs it has. */
  private static final Duration BURST_PER_LANE = Duration.ofSeconds(20);

  private static final Duration LONGEST_BURST = Duration.ofSeconds(60);
  private static final long BURST_BYTES_PER_LANE = 1L << 30;
  private static final long LEAST_BURST_BYTES = 2L << 30;
  private static final long MOST_BURST_BYTES = 4L << 30;

  private static final long LEAST_LOG_BYTES = 1 << 10;
  private static final long MAX_IDLE_LOG_BYTES = 8 << 20;

  public StoreLimits(long memoryBytes, long minLogBytes, long burstLogBytes) {
    this(memoryBytes, minLogBytes, burstLogBytes, BURST_PER_LANE);
  }

  public static StoreLimits of(long memoryBytes) {
    return of(memoryBytes, 1);
  }

  public static StoreLimits of(long memoryBytes, int lanes) {
    return new StoreLimits(
        memoryBytes,
        Math.clamp(memoryBytes / 64, LEAST_LOG_BYTES, MAX_IDLE_LOG_BYTES),
        Math.min(
            memoryBytes / 2,
            Math.clamp(lanes * BURST_BYTES_PER_LANE, LEAST_BURST_BYTES, MOST_BURST_BYTES)),
        Collections.min(List.of(BURST_PER_LANE.multipliedBy(lanes), LONGEST_BURST)));
  }
}
