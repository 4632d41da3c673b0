package io.tidemark.connectors.kafka.batch;

import io.tidemark.connectors.SourceType;
import io.tidemark.types.MemoryPool;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all Kafka readers of a node may use. Bytes are granted before they are allocated,
 * and a reader that is refused tries again later. Safe from any thread.
 */
public final class FetchBudget {
  private static final long MOST_BYTES_PER_READER = 32 << 20;

  /** What a half-read batch may hold in its decompressor. */
  private static final long BYTES_PER_OPEN_BATCH = 4 << 20;

  private static final int LEAST_OPEN_BATCHES = 4;

  /** A decompressor that takes no more than this needs no grant. */
  private static final long SMALL_BLOCK_BYTES = 256 << 10;

  /** A batch that is being read is resumed sooner, and would have to be unpacked again. */
  private static final int REFUSALS_UNTIL_CLOSED = 100;

  public final ReceiveBuffers receiveBuffers;

  /** For batches that wait, still compressed. */
  public final Account fetched;

  /** For records that do not fit a lane's window, and the copies that decoding makes of them. */
  public final Account largeRecords;

  /** For blocks that are unpacked whole. */
  private final Account blocks;

  private final long bytes;
  private final long mostOpenBatches;

  /** The batches that are half read and not in use, the longest unused first. */
  private final SequencedSet<OpenBatch> resting = new LinkedHashSet<>();

  private int readers;
  private final AtomicLong refusals = new AtomicLong();

  /** Half of the pool is for fetched batches, and the rest for unpacking and decoding them. */
  public FetchBudget(MemoryPool pool) {
    bytes = pool.limitBytes() / 2;
    receiveBuffers = new ReceiveBuffers(bytes);
    fetched = new Account(pool.child(0, bytes));
    largeRecords = new Account(pool.child(0, bytes / 2));
    blocks = new Account(pool.child(0, bytes / 2));
    mostOpenBatches = Math.max(LEAST_OPEN_BATCHES, bytes / BYTES_PER_OPEN_BATCH);
  }

  public static FetchBudget of(SourceType.Surroundings node) {
    return node.budget(FetchBudget.class, FetchBudget::new);
  }

  /** A number of bytes. While none are taken any request is granted, so that each can be met. */
  public static final class Account {
    private final MemoryPool pool;

    private Account(MemoryPool pool) {
      this.pool = pool;
    }

    public synchronized boolean tryTake(long count) {
      if (pool.usedBytes() > 0) {
        return pool.tryReserve(count);
      }
      pool.reserve(count);
      return true;
    }

    /** Takes bytes that are allocated already, under a grant that was only about as large. */
    public synchronized void take(long count) {
      pool.reserve(count);
    }

    public synchronized void giveBack(long count) {
      pool.release(count);
    }
  }

  /** Tells all readers that one of them has found no room for what it fetched. */
  public void noteRefusal() {
    refusals.incrementAndGet();
  }

  public long refusals() {
    return refusals.get();
  }

  public synchronized void countReaders(int change) {
    readers += change;
  }

  /** Returns what one reader should fetch ahead. The other half is for batches that overshoot. */
  public synchronized long quota() {
    return Math.min(MOST_BYTES_PER_READER, bytes / 2 / Math.max(1, readers));
  }

  /** Opens a batch, or returns null if there is no memory for that now. */
  public @Nullable OpenBatch open(
      DefaultRecordBatch batch, @Nullable StoredRecords stored, BufferSupplier buffers)
      throws UnreadableLog {
    long needed = stored == null ? SnappyBlocks.heapBytes(batch) : stored.heapBytes();
    if (stored == null && needed > 2 * bytes) {
      throw new UnreadableLog(
          "the snappy batch at offset %d takes %d MB to unpack, which needs nodes with more memory"
              .formatted(batch.baseOffset(), needed >> 20));
    }
    long granted = needed <= SMALL_BLOCK_BYTES ? 0 : needed;
    if (granted == 0 || blocks.tryTake(granted)) {
      return new OpenBatch(batch, stored, buffers, blocks, granted);
    }
    // One that rests at its limit may wait for this very batch.
    List<OpenBatch> idle = new ArrayList<>();
    synchronized (this) {
      for (OpenBatch other : resting) {
        if (other.hasGrant() && ++other.refusals >= REFUSALS_UNTIL_CLOSED) {
          idle.add(other);
        }
      }
      idle.forEach(resting::remove);
    }
    idle.forEach(OpenBatch::close);
    return null;
  }

  /** Keeps a half-read batch open for as long as there is room. */
  public void rest(OpenBatch batch) {
    OpenBatch evicted;
    synchronized (this) {
      batch.refusals = 0;
      resting.add(batch);
      evicted = resting.size() > mostOpenBatches ? resting.removeFirst() : null;
    }
    if (evicted != null) {
      evicted.close();
    }
  }

  /** Returns the batch for its owner's use, or null if it had to be closed meanwhile. */
  public synchronized @Nullable OpenBatch resume(@Nullable OpenBatch batch) {
    return resting.remove(batch) ? batch : null;
  }
}
