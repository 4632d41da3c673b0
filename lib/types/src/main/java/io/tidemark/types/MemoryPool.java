package io.tidemark.types;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An account of heap memory, in a tree of such accounts. Its users reserve bytes before they
 * allocate them, and release them afterwards. Safe from any thread, and takes no lock.
 *
 * <p>A pool holds at most its <i>limit</i>, and always gets its <i>floor</i>: its parent is charged
 * the floor from the start, so no sibling can borrow it. Between the two it competes with its
 * siblings for what the parent has left.
 */
public final class MemoryPool {
  private final @Nullable MemoryPool parent;
  private final long floorBytes;
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Makes the root of a tree. */
  public MemoryPool(long limitBytes) {
    this(null, 0, limitBytes);
  }

  private MemoryPool(@Nullable MemoryPool parent, long floorBytes, long limitBytes) {
    this.parent = parent;
    this.floorBytes = floorBytes;
    this.limitBytes = limitBytes;
  }

  /** Makes a part of this pool, for as long as this one lives. Its floor must fit now. */
  public MemoryPool child(long floorBytes, long limitBytes) {
    if (floorBytes > limitBytes || !tryReserve(floorBytes)) {
      throw new IllegalArgumentException(
          "there is no room for a floor of %d bytes".formatted(floorBytes));
    }
    return new MemoryPool(this, floorBytes, limitBytes);
  }

  /** Reserves bytes unless that would pass a limit here or above, and returns whether it did. */
  public boolean tryReserve(long bytes) {
    reserve(bytes);
    if (bytes > 0 && overdraftBytes() > 0) {
      release(bytes);
      return false;
    }
    return true;
  }

  /** Reserves bytes that cannot be refused. Others are then refused until the overdraft is gone. */
  public void reserve(long bytes) {
    if (bytes == 0) {
      return;
    }
    long after = usedBytes.addAndGet(bytes);
    if (parent != null) {
      parent.reserve(Math.max(after, floorBytes) - Math.max(after - bytes, floorBytes));
    }
  }

  public void release(long bytes) {
    reserve(-bytes);
  }

  /** Returns by how much this pool, or one from which it borrows, is past its limit. */
  public long overdraftBytes() {
    long used = usedBytes.get();
    return Math.max(
        used - limitBytes, parent == null || used <= floorBytes ? 0 : parent.overdraftBytes());
  }

  /** Returns how much could be reserved now. It is negative during an overdraft. */
  public long availableBytes() {
    long used = usedBytes.get();
    return parent == null
        ? limitBytes - used
        : Math.min(
            limitBytes - used,
            Math.max(0, floorBytes - used) + Math.max(0, parent.availableBytes()));
  }

  /** Returns what is reserved here and below, the floors of its children included. */
  public long usedBytes() {
    return usedBytes.get();
  }

  public long limitBytes() {
    return limitBytes;
  }
}
