package io.tidemark.storage;

/**
 * What a store holds, in bytes. {@link Store#holdings} says what for.
 *
 * @param memoryBytes taken from the operating system, outside the Java heap
 * @param liveBytes the newest keys and values, in memory or not
 * @param pinnedBytes older keys and values that are kept for pins
 * @param writtenBytes to the log and to segments since the store was opened
 * @param pressure 0 while eviction keeps up, and 1 or more once the memory budget is used up. Only
 *     less input, or a floor that moves, brings it down.
 * @param freeDiskShare from 0 to 1: the disk's free bytes, over those and the store's files
 */
public record Usage(
    long memoryBytes,
    long liveBytes,
    long pinnedBytes,
    long segmentBytes,
    long logBytes,
    long writtenBytes,
    double pressure,
    double freeDiskShare) {}
