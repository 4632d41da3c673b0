package io.tidemark.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes threads of heavy work give up the CPU on time. Linux notices that a thread's slice is over
 * only at its next tick, which may be 4 ms away, and a query's thread waits meanwhile. It also
 * notices whenever the thread asks for its CPU time, which, unlike a yield, costs it no share.
 */
public final class TimeSlice {
  private static final long CHECK_NANOS = 150_000;

  /** Bulk work that stands aside works and rests by turns for so long. */
  private static final long WORK_NANOS = 500_000;

  private static final long REST_NANOS = 1_000_000;

  private TimeSlice() {}

  /** Heavy work calls this every few dozen microseconds, at best while it holds no lock. */
  public static void check() {
    if (Thread.currentThread() instanceof HeavyThread thread) {
      long nanos = System.nanoTime();
      if (nanos - thread.checkedNanos > CHECK_NANOS) {
        thread.checkedNanos = nanos;
        var _ = HeavyThread.THREADS.getCurrentThreadCpuTime();
      }
    }
  }

  /**
   * Work that can wait calls this often, while it holds no lock that others need. On a bulk loop,
   * it rests for two thirds of the time during which the node has more heavy work than CPUs.
   */
  public static void standAside() {
    if (Thread.currentThread() instanceof HeavyThread thread
        && thread.givesWayTo != null
        && thread.givesWayTo.isTooLarge()
        && System.nanoTime() - thread.restedNanos > WORK_NANOS) {
      LockSupport.parkNanos(REST_NANOS);
      thread.restedNanos = System.nanoTime();
    }
  }

  /** The only kind of thread on which {@link #check} has an effect. */
  public static final class HeavyThread extends Thread {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final @Nullable Crowd givesWayTo;
    private long checkedNanos = System.nanoTime();
    private long restedNanos = checkedNanos;

    public HeavyThread(Runnable body, String name, @Nullable Crowd givesWayTo) {
      super(null, body, name, Codec.STACK_BYTES);
      this.givesWayTo = givesWayTo;
    }

    public long cpuNanos() {
      return Math.max(0, THREADS.getThreadCpuTime(threadId()));
    }
  }
}
