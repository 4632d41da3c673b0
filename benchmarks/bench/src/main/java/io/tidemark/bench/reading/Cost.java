package io.tidemark.bench.reading;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;

/** Prints the CPU time of the calling thread and the readers' own for each event of a task. */
final class Cost {
  private static final int ROUNDS = 4;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private Cost() {}

  /** The task returns how many events it handled. The first round includes compilation. */
  static void print(String label, LongSupplier task) {
    StringBuilder line = new StringBuilder("%-44s".formatted(label));
    for (int round = 0; round < ROUNDS; round++) {
      long startNanos = cpuNanos();
      long events = task.getAsLong();
      line.append("%6d".formatted((cpuNanos() - startNanos) / events));
    }
    System.out.println(line + " ns per event");
  }

  private static long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime()
        + Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("kafka-fetch"))
            .mapToLong(thread -> Math.max(0, THREADS.getThreadCpuTime(thread.threadId())))
            .sum();
  }
}
