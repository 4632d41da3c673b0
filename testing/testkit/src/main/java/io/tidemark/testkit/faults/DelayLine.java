package io.tidemark.testkit.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Writes bytes late and in order, while its one caller goes on, as a long cable does. */
final class DelayLine {
  private static final int BYTES_IN_FLIGHT = 64 << 20;

  private final OutputStream out;
  private final Semaphore room = new Semaphore(BYTES_IN_FLIGHT);
  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

  DelayLine(OutputStream out) {
    this.out = out;
  }

  void write(byte[] buffer, int from, int length, Duration delay) throws IOException {
    if (last.isCompletedExceptionally()) {
      throw new IOException("an earlier write failed", last.exceptionNow());
    }
    if (delay.isZero() && last.isDone()) {
      out.write(buffer, from, length);
      return;
    }
    long dueNanos = System.nanoTime() + delay.toNanos();
    byte[] bytes = Arrays.copyOfRange(buffer, from, from + length);
    room.acquireUninterruptibly(length);
    last =
        last.thenRunAsync(() -> writeAt(dueNanos, bytes), Thread::startVirtualThread)
            .whenComplete((_, _) -> room.release(length));
  }

  /** Returns once all bytes are written or lost. */
  void drain() {
    var _ = last.exceptionally(_ -> null).join();
  }

  private void writeAt(long dueNanos, byte[] bytes) {
    Uninterruptibles.sleepUninterruptibly(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    try {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
