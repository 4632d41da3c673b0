package io.tidemark.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Makes threads of heavy work give up the CPU on time. Linux notices that a thread's slice is over
 * only at its next tick, which may be 4 ms away, and a query's thread waits meanwhile. It also
 * notices whenever the thread asks for its CPU time, which, unlike a yield, costs it no share.
 */
public final class TimeSlice {
  private static final long CHECK_NANOS = 150_000;

  private TimeSlice() {}

  /** Heavy work calls this every few dozen microseconds, at best while it holds no lock. */
  public static void check() {
    if (Thread.currentThread() instanceof HeavyThread thread) {
      long nanos = System.nanoTime();
      if (nanos - thread.checkedNanos > CHECK_NANOS) {
        thread.checkedNanos = nanos;
        var _ = cpuNanos();
      }
    }
  }

  /** Returns the CPU time that the calling thread has used. */
  public static long cpuNanos() {
    return HeavyThread.THREADS.getCurrentThreadCpuTime();
  }

  /** The only kind of thread on which {@link #check} has an effect. */
  public static final class HeavyThread extends Thread {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private long checkedNanos = System.nanoTime();

    public HeavyThread(Runnable body, String name, long stackBytes) {
      super(null, body, name, stackBytes);
    }
  }
}
