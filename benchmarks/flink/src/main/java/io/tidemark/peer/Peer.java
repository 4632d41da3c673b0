package io.tidemark.peer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.util.ExceptionUtils;

/**
 * The entry point of {@code bin/tidemark peer SCRIPT WARMUP_SECONDS}. It computes the script's
 * views in one job on a local Flink cluster, discards their rows, and prints what that cost.
 * Temporary views are only steps towards the others. With no arguments it does nothing, which lets
 * the launcher build it.
 */
public final class Peer {
  private static final Pattern SETTING = Pattern.compile("SET '(.+)' = '(.*)'");

  private final Configuration settings = new Configuration();
  private final List<String> definitions = new ArrayList<>();

  private Peer(String script) {
    for (String statement : script.split(";\n", 0)) {
      Matcher setting = SETTING.matcher(statement);
      if (setting.matches()) {
        settings.setString(setting.group(1), setting.group(2));
      } else {
        definitions.add(statement);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 0) {
      return;
    }
    Peer peer = new Peer(Files.readString(Path.of(arguments[0])));
    // Flink's threads would keep the process alive, also after a failure.
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, failure) -> {
          System.out.println(ExceptionUtils.stringifyException(failure));
          Runtime.getRuntime().halt(1);
        });
    peer.warmUp(Long.parseLong(arguments[1]));
    peer.measure();
    Runtime.getRuntime().halt(0);
  }

  /** Runs the job for so long, again and again if it is short. */
  private void warmUp(long seconds) throws InterruptedException, ExecutionException {
    for (long leftNanos = TimeUnit.SECONDS.toNanos(seconds); leftNanos > 0; ) {
      TableResult job = submit();
      long startNanos = System.nanoTime();
      try {
        job.await(leftNanos, TimeUnit.NANOSECONDS);
      } catch (TimeoutException warm) {
        cancel(job.getJobClient().orElseThrow());
      }
      leftNanos -= System.nanoTime() - startNanos;
    }
    // The measured job must not pay for collecting these ones' state.
    System.gc();
  }

  private static void cancel(JobClient job) throws InterruptedException, ExecutionException {
    var result = job.getJobExecutionResult();
    // The job may end by itself at the same moment.
    job.cancel().handle((_, _) -> true).get();
    result.handle((_, _) -> true).get();
  }

  /** Leaves out the planning and the cluster's start, which end with the submission. */
  private void measure() throws InterruptedException, ExecutionException {
    TableResult job = submit();
    long checkpointsBefore = CheckpointCounter.completed();
    Duration cpuBefore = cpuTime();
    long startNanos = System.nanoTime();
    job.getJobClient().orElseThrow().getJobExecutionResult().get();
    System.out.printf(
        Locale.ROOT,
        "Finished in %.2f s and %.2f CPU s, with %d checkpoints%n",
        (System.nanoTime() - startNanos) / 1e9,
        cpuTime().minus(cpuBefore).toMillis() / 1e3,
        CheckpointCounter.completed() - checkpointsBefore);
  }

  private TableResult submit() {
    TableEnvironment tables = TableEnvironment.create(settings);
    definitions.forEach(tables::executeSql);
    Set<String> steps = new HashSet<>(List.of(tables.listTemporaryViews()));
    StatementSet job = tables.createStatementSet();
    for (String view : tables.listViews()) {
      if (!steps.contains(view)) {
        job.addInsert(TableDescriptor.forConnector("blackhole").build(), tables.from(view));
      }
    }
    return job.execute();
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
