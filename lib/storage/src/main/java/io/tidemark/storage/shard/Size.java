package io.tidemark.storage.shard;

/**
 * How large a replica was after its last change.
 *
 * @param liveBytes of the newest keys and values
 * @param pinnedBytes of keys and values that are kept only for pins
 * @param rowMemory what the newest rows take in memory
 * @param evictableMemory about how much of that has not changed since the horizon
 * @param pinnedMemory what pinned versions take in memory
 * @param collections rises whenever something stops being readable
 */
public record Size(
    long liveBytes,
    long pinnedBytes,
    long rowMemory,
    long evictableMemory,
    long pinnedMemory,
    boolean hasPartialTables,
    long collections) {
  static final Size NONE = new Size(0, 0, 0, 0, 0, false, 0);
}
