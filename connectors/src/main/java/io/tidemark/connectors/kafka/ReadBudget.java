package io.tidemark.connectors.kafka;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all Kafka readers of a process may use. Bytes are granted before they are
 * allocated, and a reader that is refused tries again later. Safe from any thread.
 */
final class ReadBudget {
  static final ReadBudget OF_PROCESS = new ReadBudget(Runtime.getRuntime().maxMemory() / 8);

  private static final long MOST_BYTES_PER_READER = 32 << 20;

  /** What a half-read batch may hold in its decompressor. */
  private static final long BYTES_PER_OPEN_BATCH = 4 << 20;

  private static final int LEAST_OPEN_BATCHES = 4;

  final ReceiveBuffers receiveBuffers;

  /** For batches that wait, still compressed. */
  final Account fetched;

  /** For records that do not fit a lane's window, and the copies that decoding makes of them. */
  final Account largeRecords;

  private final long bytes;
  private final long mostOpenBatches;

  /** The batches that are half read and not in use, the longest unused first. */
  private final SequencedSet<OpenBatch> resting = new LinkedHashSet<>();

  private int readers;

  ReadBudget(long bytes) {
    this.bytes = bytes;
    receiveBuffers = new ReceiveBuffers(bytes);
    fetched = new Account(bytes);
    largeRecords = new Account(bytes / 2);
    mostOpenBatches = Math.max(LEAST_OPEN_BATCHES, bytes / BYTES_PER_OPEN_BATCH);
  }

  /** A number of bytes. While none are taken any request is granted, so that each can be met. */
  static final class Account {
    private final long limit;
    private long taken;

    private Account(long limit) {
      this.limit = limit;
    }

    synchronized boolean tryTake(long count) {
      if (taken > 0 && taken + count > limit) {
        return false;
      }
      taken += count;
      return true;
    }

    synchronized void giveBack(long count) {
      taken -= count;
    }
  }

  synchronized void countReaders(int change) {
    readers += change;
  }

  /** Returns what one reader should fetch ahead. The other half is for batches that overshoot. */
  synchronized long quota() {
    return Math.min(MOST_BYTES_PER_READER, bytes / 2 / Math.max(1, readers));
  }

  /** Keeps a half-read batch open for as long as there is room. */
  void rest(OpenBatch batch) {
    OpenBatch evicted;
    synchronized (this) {
      resting.add(batch);
      evicted = resting.size() > mostOpenBatches ? resting.removeFirst() : null;
    }
    if (evicted != null) {
      evicted.close();
    }
  }

  /** Returns the batch for its owner's use, or null if it had to be closed meanwhile. */
  synchronized @Nullable OpenBatch resume(@Nullable OpenBatch batch) {
    return resting.remove(batch) ? batch : null;
  }
}
