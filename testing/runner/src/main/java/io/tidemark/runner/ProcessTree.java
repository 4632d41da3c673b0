package io.tidemark.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A process and all that it has started, as far as repeated looks have seen them. Nodes outlive the
 * command that starts them, so neither a last look nor the system's accounting would find them.
 */
final class ProcessTree {
  private final Set<ProcessHandle> alive = new HashSet<>();
  private final Map<ProcessHandle, Duration> cpuTimes = new HashMap<>();
  private long peakMib;
  private long lookedNanos = System.nanoTime();
  private double load;

  ProcessTree(ProcessHandle root) {
    alive.add(root);
  }

  /** Returns the children of each process on the machine. */
  static Map<ProcessHandle, List<ProcessHandle>> childrenByParent() {
    Map<ProcessHandle, List<ProcessHandle>> children = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(child ->
            child
                .parent()
                .ifPresent(
                    parent -> children.computeIfAbsent(parent, _ -> new ArrayList<>()).add(child)));
    return children;
  }

  /**
   * Returns a field of Linux's status file, or nothing on other systems or after the process's end.
   */
  static Optional<String> status(ProcessHandle process, String field) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith(field + ":"))
          .map(line -> line.split("\\s+", -1)[1])
          .findFirst();
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  synchronized void look(Map<ProcessHandle, List<ProcessHandle>> children) {
    alive.removeIf(process -> !process.isAlive());
    long residentKib = 0;
    double cpuSecondsBefore = cpuSeconds();
    for (Deque<ProcessHandle> open = new ArrayDeque<>(alive); !open.isEmpty(); ) {
      ProcessHandle process = open.remove();
      children.getOrDefault(process, List.of()).stream().filter(alive::add).forEach(open::add);
      process.info().totalCpuDuration().ifPresent(time -> cpuTimes.put(process, time));
      residentKib += status(process, "VmRSS").map(Long::parseLong).orElse(0L);
    }
    peakMib = Math.max(peakMib, residentKib >> 10);
    long nanos = System.nanoTime();
    load = (load + (cpuSeconds() - cpuSecondsBefore) * 1e9 / Math.max(1, nanos - lookedNanos)) / 2;
    lookedNanos = nanos;
  }

  /** Returns how many CPUs were busy between the last few looks. */
  synchronized double load() {
    return load;
  }

  private double cpuSeconds() {
    return cpuTimes.values().stream().mapToLong(Duration::toMillis).sum() / 1e3;
  }

  synchronized Cost cost(double wallSeconds) {
    return new Cost(wallSeconds, cpuSeconds(), peakMib);
  }

  synchronized void kill() {
    look(childrenByParent());
    alive.forEach(ProcessHandle::destroyForcibly);
  }
}
