package io.tidemark.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/** What Linux says of the machine's CPUs. */
public final class Cpus {
  private static final String ALLOWED = "Cpus_allowed_list:";
  private static final long NANOS_PER_TICK = 10_000_000;

  /** The columns of /proc/stat for user, nice, system, interrupt and soft interrupt time. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7};

  /** Those for idling, with and without a wait for the disk. */
  private static final int[] IDLE_COLUMNS = {4, 5};

  /** The time that some CPUs have spent since the machine started, to the nearest 10 ms each. */
  public record Times(long busyNanos, long idleNanos) {}

  private Cpus() {}

  /** Returns the numbers of those that this process may use, in order. */
  public static List<Integer> allowed() throws IOException {
    List<Integer> cpus = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
              .forEach(cpus::add);
        }
      }
    }
    return cpus;
  }

  public static Times times(Collection<Integer> cpus) throws IOException {
    long busyNanos = 0;
    long idleNanos = 0;
    try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
      var _ = stat.readLine();
      for (String line; (line = stat.readLine()) != null && line.startsWith("cpu"); ) {
        if (cpus.contains(Integer.parseInt(line, "cpu".length(), line.indexOf(' '), 10))) {
          String[] fields = line.split(" ", -1);
          busyNanos += nanos(fields, BUSY_COLUMNS);
          idleNanos += nanos(fields, IDLE_COLUMNS);
        }
      }
    }
    return new Times(busyNanos, idleNanos);
  }

  private static long nanos(String[] fields, int[] columns) {
    return IntStream.of(columns).mapToLong(i -> Long.parseLong(fields[i])).sum() * NANOS_PER_TICK;
  }
}
