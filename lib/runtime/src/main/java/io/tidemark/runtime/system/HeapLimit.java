package io.tidemark.runtime.system;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.OptionalInt;
import javax.management.NotificationEmitter;

/**
 * Keeps ZGC's heap as small as the load allows. Left alone, ZGC fills its whole heap with garbage
 * before it collects. The limit is a soft one: it makes collections start sooner, and an allocation
 * that passes it still succeeds at once. See journal/heap-limit.md.
 */
public final class HeapLimit {
  private static final long LEAST_BYTES = 512 << 20;

  /** A collection costs about a tenth of a CPU second, however little garbage it finds. */
  private static final int SECONDS_OF_GARBAGE = 8;

  /**
   * New pages cost CPU time and stay for good, so a short spike is collected more often instead.
   */
  private static final int SECONDS_TO_GROW_BY_LEAST = 4;

  private final long leastBytes;
  private final long mostBytes;
  private long bytes;
  private long filledBytes;
  private Sample last;

  /**
   * The heap at the end of a collection.
   *
   * @param touchedBytes what it has taken from the system
   * @param allocatedBytes all that the process has ever allocated
   */
  record Sample(long nanos, long usedBytes, long touchedBytes, long allocatedBytes) {
    static Sample now() {
      Runtime runtime = Runtime.getRuntime();
      long touched = runtime.totalMemory();
      return new Sample(
          System.nanoTime(),
          touched - runtime.freeMemory(),
          touched,
          ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes());
    }
  }

  HeapLimit(long initialBytes, long mostBytes, Sample first) {
    this.mostBytes = mostBytes;
    leastBytes = Math.min(Math.max(LEAST_BYTES, initialBytes), mostBytes);
    bytes = leastBytes;
    last = first;
  }

  /** Limits the heap to its initial size, so {@code -Xms} is the least that the limit ever is. */
  public static HeapLimit impose() {
    long initial = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
    HeapLimit limit = new HeapLimit(initial, Runtime.getRuntime().maxMemory(), Sample.now());
    set(limit.leastBytes);
    return limit;
  }

  /**
   * From now on sets the limit anew after each collection.
   *
   * @param hugePages whether to fill new room with huge pages before the heap uses it
   */
  public synchronized void followLoad(boolean hugePages) {
    last = Sample.now();
    OptionalInt file = hugePages ? HeapFile.descriptor() : OptionalInt.empty();
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().endsWith("Cycles")) {
        ((NotificationEmitter) collector)
            .addNotificationListener((_, _) -> follow(file), null, null);
      }
    }
  }

  private synchronized void follow(OptionalInt file) {
    Sample now = Sample.now();
    long limit = after(now);
    set(limit);
    // The collection has just freed old pages, and the heap uses those meanwhile.
    long from = Math.max(filledBytes, now.touchedBytes);
    file.ifPresent(descriptor -> HeapFile.fill(descriptor, from, limit));
    filledBytes = Math.max(from, limit);
  }

  /** Returns the limit until the next collection. */
  synchronized long after(Sample now) {
    double seconds = Math.max(1, now.nanos - last.nanos) / 1e9;
    double wanted =
        now.usedBytes + SECONDS_OF_GARBAGE * (now.allocatedBytes - last.allocatedBytes) / seconds;
    double allowed =
        Math.max(bytes, now.touchedBytes) + leastBytes * seconds / SECONDS_TO_GROW_BY_LEAST;
    // Without room beyond what is in use, one collection would follow the other.
    long needed = now.usedBytes + now.usedBytes / 2;
    bytes = Math.clamp(Math.max(needed, (long) Math.min(wanted, allowed)), leastBytes, mostBytes);
    last = now;
    return bytes;
  }

  private static void set(long bytes) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(bytes));
  }
}
