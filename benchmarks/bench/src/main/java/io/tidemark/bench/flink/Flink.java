package io.tidemark.bench.flink;

import io.tidemark.bench.backlog.Effort;
import io.tidemark.bench.load.Folders;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs jobs on Flink, each in a new process on the engine's CPUs, through the launcher. */
public final class Flink {
  private static final Pattern OUTCOME =
      Pattern.compile("Finished in ([\\d.]+) s and ([\\d.]+) CPU s, with (\\d+) checkpoints");

  /** Of the 4 GiB that each engine core may have. The rest is for buffers and RocksDB. */
  private static final int HEAP_MIB_PER_CORE = 3072;

  /** What a job cost, and how many of its checkpoints, due every second, were completed. */
  record Result(Effort effort, int checkpoints) {
    String describe() {
      return effort.describe() + "; " + checkpoints + " checkpoints";
    }
  }

  private final Testbed testbed;
  private final Duration warmup;
  private final int cores;
  private int jobs;

  public Flink(Testbed testbed, Duration warmup) {
    this.testbed = testbed;
    this.warmup = warmup;
    String cpus = testbed.engineCpus();
    // Without a limit, Flink gets the quarter of the machine that Tidemark's memory is cut to.
    cores =
        cpus.isEmpty()
            ? Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4)
            : cpus.split(",", -1).length;
  }

  /** Downloads and builds what is missing, so that it cannot fail late in a run. */
  public static void build() throws IOException, InterruptedException {
    if (Commands.tidemark("peer").inheritIO().start().waitFor() != 0) {
      throw new IllegalStateException("cannot build the peer module");
    }
  }

  /** Returns the statements of a file in peer/scripts. */
  List<String> script(String name) {
    return Scripts.of("benchmarks/flink/scripts/" + name, testbed.brokers());
  }

  /**
   * Runs a job under each tuning, prints a line for each, and returns the ratio to the cheapest.
   */
  double bestRatio(
      String label,
      Function<Tuning, List<String>> job,
      Tuning.Options tunings,
      Tuning usual,
      Effort ours)
      throws IOException, InterruptedException {
    double best = Double.POSITIVE_INFINITY;
    for (Tuning departures : tunings.all()) {
      Tuning tuning = departures.over(usual);
      Result theirs = run(job.apply(tuning), tuning, ours.events());
      double ratio = theirs.effort().cpuSeconds() / ours.cpuSeconds();
      best = Math.min(best, ratio);
      System.out.printf(
          Locale.ROOT,
          "Flink %s%s; Tidemark does %.2f times as many; %s%n",
          label,
          theirs.describe(),
          ratio,
          tuning.describe());
    }
    return best;
  }

  private Result run(List<String> job, Tuning tuning, long events)
      throws IOException, InterruptedException {
    Path dir = Files.createDirectory(testbed.dir().resolve("flink-" + ++jobs));
    Path state = dir.resolve("state");
    Path script = Files.writeString(dir.resolve("job.sql"), sql(job, tuning, state));
    Path log = dir.resolve("output.log");
    ProcessBuilder call =
        Commands.tidemark("peer", script.toString(), Long.toString(warmup.toSeconds()));
    if (!testbed.engineCpus().isEmpty()) {
      call.command().addAll(0, List.of("taskset", "-c", testbed.engineCpus()));
    }
    call.environment().put("JDK_JAVA_OPTIONS", javaOptions(tuning));
    Process process = call.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    Thread stopAtExit = new Thread(process::destroyForcibly, "stop-flink");
    Runtime.getRuntime().addShutdownHook(stopAtExit);
    process.waitFor();
    Runtime.getRuntime().removeShutdownHook(stopAtExit);
    Folders.delete(state, _ -> true);
    Matcher outcome = OUTCOME.matcher(Files.readString(log));
    if (!outcome.find()) {
      throw new IllegalStateException("Flink failed; see " + log);
    }
    double seconds = Double.parseDouble(outcome.group(1));
    return new Result(
        new Effort(events, seconds, Double.parseDouble(outcome.group(2))),
        Integer.parseInt(outcome.group(3)));
  }

  private String sql(List<String> job, Tuning tuning, Path state) {
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("parallelism.default", Integer.toString(cores));
    settings.put("taskmanager.memory.managed.size", cores * 768 + " mb");
    settings.put("execution.checkpointing.dir", "file://" + state.resolve("checkpoints"));
    settings.put("state.changelog.dstl.dfs.base-path", "file://" + state.resolve("changelog"));
    settings.put("state.backend.rocksdb.localdir", state.resolve("rocksdb").toString());
    settings.putAll(tuning.settings());
    List<String> statements = new ArrayList<>(script("settings.sql"));
    settings.forEach((name, value) -> statements.add("SET '%s' = '%s'".formatted(name, value)));
    statements.addAll(job);
    return String.join(";\n", statements) + ";\n";
  }

  private String javaOptions(Tuning tuning) {
    return "-Xms%1$dm -Xmx%1$dm -XX:+Use%2$sGC -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages"
        .formatted(cores * HEAP_MIB_PER_CORE, tuning.choice("collector"));
  }
}
