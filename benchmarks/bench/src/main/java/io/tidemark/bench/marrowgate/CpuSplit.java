package io.tidemark.bench.marrowgate;

import io.tidemark.runtime.Cpus;
import io.tidemark.runtime.Linux;
import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** CPU lists for taskset. All are empty if nothing is confined. */
record CpuSplit(String engine, String serving, String others) {
  /**
   * Gives the engine the first of the CPUs that this process may use, and serving nodes the next.
   */
  static CpuSplit of(int engineCores, int servingCores) {
    if (engineCores == 0) {
      return new CpuSplit("", "", "");
    }
    List<String> cpus;
    try {
      cpus = Cpus.allowed().stream().map(Object::toString).toList();
    } catch (IOException e) {
      throw new IllegalArgumentException("--engine-cores needs Linux", e);
    }
    int taken = engineCores + servingCores;
    if (taken >= cpus.size()) {
      throw new IllegalArgumentException(
          "--engine-cores must leave one of the " + cpus.size() + " CPUs for Kafka and the load");
    }
    return new CpuSplit(
        String.join(",", cpus.subList(0, engineCores)),
        String.join(",", cpus.subList(servingCores == 0 ? 0 : engineCores, taken)),
        String.join(",", cpus.subList(taken, cpus.size())));
  }

  /**
   * Starts something whose threads and processes let the senders of queries go first, since a
   * sender's wait for a CPU would count as the engine's latency. Beside the engine they would
   * starve.
   */
  <T> T behindQueries(Supplier<T> start) {
    if (others.isEmpty()) {
      return start.get();
    }
    return CompletableFuture.supplyAsync(
            () -> {
              var _ = Linux.setIdleClass(Linux.THIS_THREAD, true);
              return start.get();
            },
            Thread.ofPlatform()::start)
        .join();
  }

  void runBehindQueries(Runnable start) {
    var _ =
        behindQueries(() -> {
          start.run();
          return true;
        });
  }

  /** Moves this process, and so all that it starts without a list of its own, off the engine. */
  void leaveEngineCpus() {
    moveTo(others);
  }

  /** Lets the checks share the engine's CPUs, once nothing is measured there. */
  void useAllCpus() {
    moveTo(String.join(",", engine, serving, others));
  }

  private void moveTo(String cpus) {
    if (!others.isEmpty()) {
      String pid = Long.toString(ProcessHandle.current().pid());
      String[] taskset = {"taskset", "--all-tasks", "--cpu-list", "--pid", cpus, pid};
      // It gives up at a thread that ends while it goes through them.
      if (Commands.run(taskset).status() != 0) {
        Commands.run(taskset).checkedOutput();
      }
    }
  }
}
