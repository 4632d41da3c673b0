package io.tidemark.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.types.MemoryPool;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  private static final int MEGABYTE = 1 << 20;

  record Rows(List<byte[]> parts) {}

  private final MemoryPool backlog = new MemoryPool(16 * MEGABYTE);
  private long nanos;

  @Test
  void peersThatTakeNothingShareOneSmallBound() {
    List<SendQueue> paused = List.of(queue(), queue(), queue());
    paused.forEach(queue -> offer(queue, 1));
    nanos += 2 * SendQueue.BURST_NANOS;
    assertThat(paused.stream().mapToInt(queue -> offer(queue, 50)).sum()).isEqualTo(1);

    paused.forEach(SendQueue::clear);
    assertThat(offer(paused.getFirst(), 50)).isEqualTo(4);
  }

  @Test
  void aPeerThatReadsSlowlyGetsMoreAndOneThatKeepsUpTakesAnyBurst() {
    SendQueue queue = queue();
    offer(queue, 1);
    nanos += 2 * SendQueue.BURST_NANOS;
    queue.takeChunk(UnpooledByteBufAllocator.DEFAULT).release();
    assertThat(offer(queue, 50)).isEqualTo(15);

    while (!queue.isEmpty()) {
      queue.takeChunk(UnpooledByteBufAllocator.DEFAULT).release();
    }
    nanos += 2 * SendQueue.BURST_NANOS;
    assertThat(offer(queue, 50)).isEqualTo(50);
  }

  private SendQueue queue() {
    return new SendQueue(100 * MEGABYTE, backlog, () -> nanos);
  }

  /** Returns how many of so many megabytes are taken. */
  private static int offer(SendQueue queue, int megabytes) {
    int taken = 0;
    while (taken < megabytes
        && queue.offer(new MessageFrame(new Rows(List.of(new byte[MEGABYTE]))))) {
      taken++;
    }
    return taken;
  }
}
