package io.tidemark.runner;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The CPUs and memory that this process may use.
 *
 * @param canPin whether {@code taskset} can keep a job on some of the CPUs. Otherwise their numbers
 *     only serve to count them.
 */
record Machine(List<Integer> cpus, long memoryMib, boolean canPin) {
  private static final Path TASKSET = Path.of("/usr/bin/taskset");

  static Machine find() {
    int count = Runtime.getRuntime().availableProcessors();
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    List<Integer> allowed =
        ProcessTree.status(ProcessHandle.current(), "Cpus_allowed_list").stream()
            .flatMap(list -> Stream.of(list.split(",", -1)))
            .map(range -> range.split("-", -1))
            .flatMap(ends ->
                IntStream.rangeClosed(
                        Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .boxed())
            .toList();
    // Under a container's quota there are more CPUs than it can keep busy.
    boolean canPin = allowed.size() == count && Files.isExecutable(TASKSET);
    return new Machine(
        canPin ? allowed : IntStream.range(0, count).boxed().toList(), memoryMib, canPin);
  }

  /** Returns the words to put before a command, so that it runs on these CPUs. */
  List<String> prefixFor(List<Integer> chosen) {
    // Linux divides CPU time among sessions. In one, all jobs together would weigh as much as a
    // single cluster.
    return canPin
        ? List.of(
            "setsid",
            TASKSET.toString(),
            "-c",
            chosen.stream().map(String::valueOf).collect(Collectors.joining(",")))
        : List.of();
  }
}
