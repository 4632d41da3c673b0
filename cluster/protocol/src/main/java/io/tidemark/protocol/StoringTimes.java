package io.tidemark.protocol;

/**
 * How an epoch came to a worker's disk.
 *
 * @param applyingNanos what all its lanes have spent on other leaders' deltas since the last sync
 * @param appliedNanos when all its replicas had the epoch, on its own clock
 * @param syncedNanos when its disk had it
 */
public record StoringTimes(long applyingNanos, long appliedNanos, long syncedNanos) {}
