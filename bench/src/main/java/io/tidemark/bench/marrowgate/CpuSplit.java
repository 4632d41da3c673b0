package io.tidemark.bench.marrowgate;

import io.tidemark.bench.watch.Usage;
import io.tidemark.testkit.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** CPU lists for taskset. Both are empty if nothing is confined. */
record CpuSplit(String engine, String others) {
  /** Gives the engine the first of the CPUs that this process may use. */
  static CpuSplit of(int engineCores) {
    if (engineCores == 0) {
      return new CpuSplit("", "");
    }
    String allowed =
        Usage.procField(ProcessHandle.current().pid(), "status", "Cpus_allowed_list")
            .orElseThrow(() -> new IllegalArgumentException("--engine-cores needs Linux"));
    List<String> cpus = new ArrayList<>();
    for (String range : allowed.split(",", -1)) {
      String[] ends = range.split("-", -1);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(cpu -> cpus.add(Integer.toString(cpu)));
    }
    if (engineCores >= cpus.size()) {
      throw new IllegalArgumentException(
          "--engine-cores must leave one of the " + cpus.size() + " CPUs for Kafka and the load");
    }
    return new CpuSplit(
        String.join(",", cpus.subList(0, engineCores)),
        String.join(",", cpus.subList(engineCores, cpus.size())));
  }

  /** Moves this process, and so all that it starts without a list of its own, off the engine. */
  void leaveEngineCpus() {
    if (!others.isEmpty()) {
      String pid = Long.toString(ProcessHandle.current().pid());
      Commands.run("taskset", "--all-tasks", "--cpu-list", "--pid", others, pid).checkedOutput();
    }
  }
}
