package io.tidemark.storage.node;

/**
 * What a store may take.
 *
 * @param minLogBytes the log may always grow to this, so that small stores seldom compact
 * @param burstLogBytes and to this, while that is no more than the last seconds have logged
 */
public record StoreLimits(long memoryBytes, long minLogBytes, long burstLogBytes) {
  private static final long LEAST_LOG_BYTES = 1 << 10;
  private static final long MAX_IDLE_LOG_BYTES = 8 << 20;
  private static final long MAX_BURST_LOG_BYTES = 2L << 30;

  public static StoreLimits of(long memoryBytes) {
    return new StoreLimits(
        memoryBytes,
        Math.clamp(memoryBytes / 64, LEAST_LOG_BYTES, MAX_IDLE_LOG_BYTES),
        Math.min(memoryBytes / 2, MAX_BURST_LOG_BYTES));
  }
}
