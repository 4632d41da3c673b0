package io.tidemark.runtime.net;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.tidemark.runtime.Network;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Watches a thread that reads sockets, from another. It is busy if it does not come to a new task,
 * but uses CPU time. So one that waits for a lock or a hung disk is not, nor one that never ends.
 */
final class ReaderWatch {

  /** A thread may wait this long for a CPU. */
  private static final long STARVED_NANOS = Duration.ofMillis(300).toNanos();

  private final EventLoop reader;
  private final Executor queue;
  private final long threadId;
  private volatile boolean isWaiting;
  private long beganNanos;
  private long ranNanos;
  private long cpuNanos;

  /** Takes the queue in which the thread's messages wait for their turn. */
  ReaderWatch(EventLoop reader, Executor queue) {
    this.queue = queue;
    this.reader = reader;
    threadId = ((SingleThreadEventExecutor) reader).threadProperties().id();
  }

  /** Gives the thread a task, unless the last one still waits. */
  void begin() {
    if (!isWaiting && !reader.isShuttingDown()) {
      isWaiting = true;
      beganNanos = System.nanoTime();
      ranNanos = beganNanos - STARVED_NANOS;
      cpuNanos = readCpuNanos();
      queue.execute(() -> isWaiting = false);
    }
  }

  boolean isBusy() {
    long now = System.nanoTime();
    long before = cpuNanos;
    cpuNanos = readCpuNanos();
    ranNanos = cpuNanos > before ? now : ranNanos;
    return isWaiting
        && now - ranNanos < STARVED_NANOS
        && now - beganNanos < Network.LONGEST_BUSY.toNanos();
  }

  private long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
  }
}
