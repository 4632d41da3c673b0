package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.types.MemoryPool;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The messages that wait for one connection. Any thread adds; only the connection's loop takes. */
final class SendQueue {
  /** A backlog that lasts this long is no burst: the peer is slow, paused or cut off. */
  static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

  /** So much may always wait, so that no peer's backlog costs another its small messages. */
  private static final long OWN_BYTES = 64 << 10;

  private static final int PART_FOR_SILENT_PEERS = 4;

  private final Queue<MessageFrame> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final long maxWaitingBytes;
  private final MemoryPool backlog;
  private final LongSupplier nanos;

  /**
   * Whether the peer has yet to take all that was offered. Clearing the queue does not end that.
   */
  private volatile boolean isBehind;

  private volatile long behindSinceNanos;
  private volatile long untakenSinceNanos;

  /**
   * Makes a queue.
   *
   * @param backlog what waits in all queues. Beyond a part of its limit, nothing is added for peers
   *     that take nothing, and beyond all of it, nothing for those that never catch up.
   */
  SendQueue(long maxWaitingBytes, MemoryPool backlog, LongSupplier nanos) {
    this.backlog = backlog;
    this.nanos = nanos;
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /** Adds the frame unless too much waits already. An empty outbox takes a frame of any size. */
  boolean offer(MessageFrame frame) {
    long waiting = waitingBytes.get();
    if (waiting >= maxWaitingBytes || (waiting >= OWN_BYTES && isOverItsShare())) {
      return false;
    }
    if (!isBehind) {
      behindSinceNanos = nanos.getAsLong();
      untakenSinceNanos = behindSinceNanos;
      isBehind = true;
    }
    count(frame.sizeBytes());
    return frames.add(frame);
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /** Takes the next bytes: many small messages, or a part of a large one. */
  ByteBuf takeChunk(ByteBufAllocator allocator) {
    ByteBuf chunk = allocator.directBuffer((int) Math.min(waitingBytes.get(), Sockets.CHUNK_BYTES));
    while (!frames.isEmpty() && frames.element().writeTo(chunk)) {
      removeFirst();
    }
    untakenSinceNanos = nanos.getAsLong();
    isBehind = !frames.isEmpty();
    return chunk;
  }

  /**
   * Prepares for a new connection. The old one cannot have delivered a message that it had only
   * begun.
   */
  void rewind() {
    if (!frames.isEmpty()) {
      frames.element().rewind();
    }
  }

  void clear() {
    while (!frames.isEmpty()) {
      removeFirst();
    }
  }

  private void removeFirst() {
    count(-frames.remove().sizeBytes());
  }

  private boolean isOverItsShare() {
    long all = backlog.usedBytes();
    if (all < backlog.limitBytes() / PART_FOR_SILENT_PEERS || !isBehind) {
      return false;
    }
    long sinceNanos = all < backlog.limitBytes() ? untakenSinceNanos : behindSinceNanos;
    return nanos.getAsLong() - sinceNanos > BURST_NANOS;
  }

  private void count(long bytes) {
    waitingBytes.addAndGet(bytes);
    backlog.reserve(bytes);
  }
}
