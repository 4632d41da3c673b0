package io.tidemark.connectors.postgres;

import io.tidemark.plan.progress.SlotState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the threads of one connection have read, until the lanes take it. Safe from any thread. */
final class Handoff {
  /** About how much PostgreSQL's text may wait in each queue. */
  static final long ROOM_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

  /** A chunk of so many rows or bytes is large enough to be handed on. */
  static final int CHUNK_ROWS = 4096;

  static final long CHUNK_BYTES = ROOM_BYTES / 16;

  /**
   * Events that enter an epoch together.
   *
   * @param after the stream's state once they have, or null for the rows of a copy
   */
  record Chunk(List<ChangeRows> rows, long bytes, @Nullable SlotState after) {}

  private final Runnable onArrival;
  private final Deque<Chunk> changes = new ArrayDeque<>();
  private final Deque<Chunk> copied = new ArrayDeque<>();
  private volatile long changeBytes;
  private long copiedBytes;

  Handoff(Runnable onArrival) {
    this.onArrival = onArrival;
  }

  /** The stream's thread has more to do than to wait for room, so it asks. */
  long changeBytes() {
    return changeBytes;
  }

  void addChanges(Chunk chunk) {
    synchronized (this) {
      changes.add(chunk);
      changeBytes += chunk.bytes;
    }
    onArrival.run();
  }

  /** Waits for room first. */
  void addCopied(Chunk chunk) throws InterruptedException {
    synchronized (this) {
      while (copiedBytes > ROOM_BYTES) {
        wait();
      }
      copied.add(chunk);
      copiedBytes += chunk.bytes;
    }
    onArrival.run();
  }

  synchronized void awaitCopiedTaken() throws InterruptedException {
    while (!copied.isEmpty()) {
      wait();
    }
  }

  /** Returns the size of the first chunks of both queues. */
  synchronized long nextBytes() {
    return (changes.isEmpty() ? 0 : changes.element().bytes)
        + (copied.isEmpty() ? 0 : copied.element().bytes);
  }

  synchronized @Nullable Chunk takeChanges() {
    Chunk chunk = changes.poll();
    changeBytes -= chunk == null ? 0 : chunk.bytes;
    return chunk;
  }

  synchronized @Nullable Chunk takeCopied() {
    Chunk chunk = copied.poll();
    if (chunk != null) {
      copiedBytes -= chunk.bytes;
      notifyAll();
    }
    return chunk;
  }

  synchronized boolean isEmpty() {
    return changes.isEmpty() && copied.isEmpty();
  }
}
