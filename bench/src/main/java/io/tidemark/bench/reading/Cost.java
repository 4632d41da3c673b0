package io.tidemark.bench.reading;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;

/** Prints the calling thread's CPU time for each event of a task. */
final class Cost {
  private static final int ROUNDS = 4;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private Cost() {}

  /** The task returns how many events it handled. The first round includes compilation. */
  static void print(String label, LongSupplier task) {
    StringBuilder line = new StringBuilder("%-44s".formatted(label));
    for (int round = 0; round < ROUNDS; round++) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      long events = task.getAsLong();
      line.append("%6d".formatted((THREADS.getCurrentThreadCpuTime() - startNanos) / events));
    }
    System.out.println(line + " ns per event");
  }
}
