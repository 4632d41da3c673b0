package io.tidemark.storage;

/**
 * What a store holds, in bytes.
 *
 * @param memoryBytes taken from the operating system, outside the Java heap
 * @param liveBytes the newest keys and values
 * @param pinnedBytes older keys and values that are kept for pins
 * @param writtenBytes to the log and to segments since the store was opened
 */
public record Usage(
    long memoryBytes,
    long liveBytes,
    long pinnedBytes,
    long segmentBytes,
    long logBytes,
    long writtenBytes) {}
