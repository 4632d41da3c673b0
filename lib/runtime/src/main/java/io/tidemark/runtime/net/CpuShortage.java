package io.tidemark.runtime.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells whether other processes leave this node short of CPU time, by how long the threads that ask
 * have waited in Linux's run queue. Unlike a late timer, that counts no pause, lock or disk. Safe
 * from any thread.
 */
final class CpuShortage {
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
  private static final long HOLDS_NANOS = Duration.ofSeconds(5).toNanos();

  /** A thread is starved if it waits for this share of the time. */
  private static final double STARVED_SHARE = 0.25;

  /**
   * A process that fills its processors by itself starves no other node. Its threads then wait for
   * less than this share of the time that it runs.
   */
  private static final double SELF_INFLICTED_SHARE = 2.0 / 3;

  private final LongSupplier clockNanos;
  private final LongSupplier waitedNanos;

  /** The whole process's CPU time, divided by the number of its processors. */
  private final LongSupplier ranNanos;

  @SuppressWarnings("ThreadLocalUsage") // There is one for each node.
  private final ThreadLocal<Look> lastLooks = ThreadLocal.withInitial(this::look);

  private volatile long untilNanos;

  private record Look(long atNanos, long waitedNanos, long ranNanos) {}

  CpuShortage() {
    this(System::nanoTime, CpuShortage::readWaitedNanos, CpuShortage::readRanNanos);
  }

  CpuShortage(LongSupplier clockNanos, LongSupplier waitedNanos, LongSupplier ranNanos) {
    this.ranNanos = ranNanos;
    this.clockNanos = clockNanos;
    this.waitedNanos = waitedNanos;
    untilNanos = clockNanos.getAsLong();
  }

  boolean exists() {
    long now = clockNanos.getAsLong();
    Look last = lastLooks.get();
    if (now - last.atNanos >= WINDOW_NANOS) {
      Look next = look();
      lastLooks.set(next);
      long waited = next.waitedNanos - last.waitedNanos;
      if (waited > STARVED_SHARE * (next.atNanos - last.atNanos)
          && waited > SELF_INFLICTED_SHARE * (next.ranNanos - last.ranNanos)) {
        untilNanos = now + HOLDS_NANOS;
      }
    }
    return now - untilNanos < 0;
  }

  private Look look() {
    return new Look(clockNanos.getAsLong(), waitedNanos.getAsLong(), ranNanos.getAsLong());
  }

  private static long readRanNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos()
        / Runtime.getRuntime().availableProcessors();
  }

  /** Without Linux's statistics, no shortage is ever seen. */
  private static long readWaitedNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
    } catch (IOException _) {
      return 0;
    }
  }
}
