package io.tidemark.connectors.kafka.batch;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Memory outside the heap for brokers' answers that are on their way in. It is bounded for the
 * whole process, and used again. Safe from any thread.
 */
public final class ReceiveBuffers {
  /** Smaller answers, such as those without records, never wait for memory. */
  private static final int SMALL_BYTES = 32 << 10;

  private record Block(Arena arena, ByteBuffer bytes) {}

  private final long limit;
  private final List<Block> spare = new ArrayList<>();
  private final IdentityHashMap<ByteBuffer, Block> lent = new IdentityHashMap<>();
  private long allocated;

  public ReceiveBuffers(long limit) {
    this.limit = limit;
  }

  /** Returns the size of the largest answer that can ever be taken. */
  public long limit() {
    return limit;
  }

  /** Returns a buffer with exactly this many bytes remaining, or null if there is no room now. */
  @SuppressWarnings("MustBeClosedChecker")
  public // A block's arena is closed when another needs its room.
  synchronized @Nullable ByteBuffer tryLend(int size) {
    if (size <= SMALL_BYTES) {
      return ByteBuffer.allocate(size);
    }
    int capacity = (int) Math.min(limit, 2L * Integer.highestOneBit(size - 1));
    Block block = takeSpare(capacity);
    if (block == null) {
      while (allocated + capacity > limit && !spare.isEmpty()) {
        free(spare.removeFirst());
      }
      if (allocated + capacity > limit) {
        return null;
      }
      Arena arena = Arena.ofShared();
      block = new Block(arena, arena.allocate(capacity).asByteBuffer());
      allocated += capacity;
    }
    lent.put(block.bytes, block);
    return block.bytes.clear().limit(size);
  }

  public synchronized void takeBack(ByteBuffer buffer) {
    Block block = lent.remove(buffer);
    if (block != null) {
      spare.add(block);
    }
  }

  /** Gives back the memory that is not lent out. */
  public synchronized void freeSpares() {
    while (!spare.isEmpty()) {
      free(spare.removeFirst());
    }
  }

  private void free(Block unused) {
    allocated -= unused.bytes.capacity();
    unused.arena.close();
  }

  private @Nullable Block takeSpare(int capacity) {
    for (int i = spare.size() - 1; i >= 0; i--) {
      if (spare.get(i).bytes.capacity() == capacity) {
        return spare.remove(i);
      }
    }
    return null;
  }
}
