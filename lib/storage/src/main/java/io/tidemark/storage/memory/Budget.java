package io.tidemark.storage.memory;

import java.util.concurrent.atomic.AtomicLong;

/** How a store shares out its memory. Safe from any thread. */
public final class Budget {
  /** What lies above is for indexes that double, for gaps between blocks and for the Java heap. */
  private static final double EVICTION_SHARE = 0.8;

  private static final double URGENT_SHARE = 0.85;
  private static final double FULL_SHARE = 0.95;
  private static final double LOAD_SHARE = 0.75;

  /** Far enough below eviction that tables do not go back and forth. */
  private static final double RELOAD_SHARE = 0.5;

  private static final double FILTER_SHARE = 0.3;
  private static final double MAX_INDEX_SHARE = 0.5;
  private static final int MAX_FILTER_BITS = 12;

  /**
   * Most keys are in the oldest segment, so bits for the others are cheap and save as many reads.
   */
  private static final int EXTRA_BITS_IF_NEWER = 4;

  /** What leaders have worked out cannot be evicted, so most of the budget is kept from it. */
  private static final double LEADER_SHARE = 0.4;

  private static final double SMALL_TABLES_SHARE = 0.1;
  private static final long SMALLEST_ARCHIVE_BYTES = 256 << 10;

  public final Memory memory;
  public final long bytes;
  private final AtomicLong storedKeys = new AtomicLong();
  private final AtomicLong indexBytes = new AtomicLong();
  private final AtomicLong leaderBytes = new AtomicLong();
  private long loadingBytes;
  private volatile int replicas = 1;

  public Budget(long bytes) {
    this.bytes = bytes;
    this.memory = new Memory(bytes);
  }

  public void shareBetween(int replicas) {
    this.replicas = Math.max(1, replicas);
  }

  /** Counts keys in segments that are opened, or closed if negative. */
  public void countStoredKeys(long keys) {
    storedKeys.addAndGet(keys);
  }

  /** Counts the memory of segments' indexes and filters. */
  public void countIndexBytes(long added) {
    indexBytes.addAndGet(added);
  }

  void countLeaderBytes(long added) {
    leaderBytes.addAndGet(added);
  }

  long leaderBytes() {
    return leaderBytes.get();
  }

  long leaderLimitBytes() {
    return (long) (LEADER_SHARE * bytes);
  }

  public boolean needsEviction() {
    return memory.usedBytes() > EVICTION_SHARE * bytes;
  }

  /** Tells whether eviction has fallen behind, so that writers must help. */
  public boolean needsEvictionNow() {
    return memory.usedBytes() > URGENT_SHARE * bytes;
  }

  /** See {@link io.tidemark.storage.Usage#pressure}. */
  public double pressure(long queuedBytes) {
    double used = (double) (memory.usedBytes() + queuedBytes) / bytes;
    return Math.max(0, (used - URGENT_SHARE) / (FULL_SHARE - URGENT_SHARE));
  }

  /** Returns how much a replica's smallest tables may take and still stay whole in memory. */
  public long smallTableBytes() {
    return (long) (SMALL_TABLES_SHARE * bytes / replicas);
  }

  /** Returns the size of a new filter. Filters shrink as the keys on disk outgrow the budget. */
  public double filterBitsPerKey(boolean isOldestSegment) {
    if (indexBytes.get() > MAX_INDEX_SHARE * bytes) {
      return 0;
    }
    double bits = FILTER_SHARE * bytes * Byte.SIZE / Math.max(1, storedKeys.get());
    return Math.min(
        MAX_FILTER_BITS, isOldestSegment ? bits : Math.min(2 * bits, bits + EXTRA_BITS_IF_NEWER));
  }

  /** Returns the size below which a replica's changes are not worth a file of their own. */
  public long smallestArchiveBytes() {
    return Math.min(SMALLEST_ARCHIVE_BYTES, bytes / 1024);
  }

  public boolean hasRoomToLoad() {
    return memory.usedBytes() <= LOAD_SHARE * bytes;
  }

  public boolean hasRoomToReload(long more) {
    return memory.usedBytes() + more <= RELOAD_SHARE * bytes;
  }

  /** Runs a load of about this many bytes if they fit, and tells whether they did. */
  public boolean loadIfRoom(long more, Runnable load) {
    synchronized (this) {
      double filters =
          Math.min(FILTER_SHARE * bytes, (double) storedKeys.get() * MAX_FILTER_BITS / Byte.SIZE);
      double stillToIndex = Math.max(0, filters - indexBytes.get());
      if (memory.usedBytes() + loadingBytes + more + stillToIndex > LOAD_SHARE * bytes) {
        return false;
      }
      loadingBytes += more;
    }
    try {
      load.run();
      return true;
    } finally {
      synchronized (this) {
        loadingBytes -= more;
      }
    }
  }
}
