package io.tidemark.storage.memory;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Memory in which a shard's leader keeps something that it has worked out from one table. It counts
 * against the store's budget, but is neither stored, replicated nor rolled back. It is emptied when
 * the table goes, and when the replica follows another leader.
 *
 * <p>One thread at a time has it open. Other threads may only {@link #discard} it.
 */
public final class LeaderMemory implements AutoCloseable {
  private final Budget budget;
  private final Map<Long, Long> sizesByAddress = new HashMap<>();
  private volatile long heldBytes;
  private boolean isOpen;
  private boolean isDiscarded;
  private boolean isClaimed;

  /** What knows the meaning of the blocks. It goes with them. */
  public @Nullable Object content;

  public LeaderMemory(Budget budget) {
    this.budget = budget;
  }

  /** Keeps the blocks from being freed until {@link #close}. */
  public synchronized LeaderMemory open() {
    isOpen = true;
    return this;
  }

  @Override
  public synchronized void close() {
    isOpen = false;
    if (isDiscarded) {
      clear();
    }
  }

  /** Empties it as soon as it is not open. */
  public synchronized void discard() {
    isDiscarded = true;
    if (!isOpen) {
      clear();
    }
  }

  /** Opens it for the shard's leader, from whom it can no longer be {@link #withdraw withdrawn}. */
  public synchronized LeaderMemory claim() {
    isClaimed = true;
    return open();
  }

  /** Discards what a follower has worked out ahead, unless it has since used that as the leader. */
  public synchronized void withdraw() {
    if (!isClaimed) {
      discard();
    }
  }

  public synchronized void clear() {
    sizesByAddress.forEach(budget.memory::free);
    sizesByAddress.clear();
    count(-heldBytes);
    content = null;
    isDiscarded = false;
  }

  /** Returns the address of at least so many bytes, which are not cleared. */
  public long allocate(long bytes) {
    long size = Memory.blockBytes(bytes);
    long address = budget.memory.allocate(size);
    sizesByAddress.put(address, size);
    count(size);
    return address;
  }

  public void free(long address) {
    long size = requireNonNull(sizesByAddress.remove(address));
    budget.memory.free(address, size);
    count(-size);
  }

  private synchronized void count(long bytes) {
    heldBytes += bytes;
    budget.countLeaderBytes(bytes);
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** Returns how much all of a store's leaders may hold together. Nothing enforces that here. */
  public long limitBytes() {
    return budget.leaderLimitBytes();
  }

  /** Returns how much of that is left, which may be negative. */
  public long roomBytes() {
    return limitBytes() - budget.leaderBytes();
  }
}
