package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The messages that wait for one connection. Any thread adds; only the connection's loop takes. */
final class SendQueue {
  private final Queue<MessageFrame> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final long maxWaitingBytes;

  SendQueue(long maxWaitingBytes) {
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /** Adds the frame unless too much waits already. An empty outbox takes a frame of any size. */
  boolean offer(MessageFrame frame) {
    if (waitingBytes.get() >= maxWaitingBytes) {
      return false;
    }
    waitingBytes.addAndGet(frame.sizeBytes());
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
    waitingBytes.addAndGet(-frames.remove().sizeBytes());
  }
}
