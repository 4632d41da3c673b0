package io.tidemark.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A job's JVM, from its start to its result. */
final class RunningJob {
  private final Job job;
  private final Path log;
  private final Path outcomesFile;
  private final Process jvm;
  private final ProcessTree processes;
  private final long startNanos = System.nanoTime();

  /** What became of a job. Each of its methods is accounted for by an outcome. */
  record Result(Job job, List<Outcome> outcomes, Cost cost, Path log) {
    List<Outcome> failures() {
      return outcomes.stream()
          .filter(outcome -> outcome.status() == Outcome.Status.FAILED)
          .toList();
    }
  }

  RunningJob(Job job, Checkout checkout, Path results, List<String> prefix) throws IOException {
    this.job = job;
    log = results.resolve(job.name() + ".log");
    outcomesFile = Files.createFile(results.resolve(job.name() + ".outcomes"));
    Path methods =
        Files.write(
            results.resolve(job.name() + ".methods"),
            job.methods().stream().map(TestMethod::id).toList());
    ProcessBuilder call =
        checkout.junit(job.classes().getFirst().module(), "run", methods, outcomesFile);
    job.chooseJvmOptions(call);
    call.command().addAll(0, prefix);
    jvm = call.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    jvm.getOutputStream().close();
    processes = new ProcessTree(jvm.toHandle());
  }

  Job job() {
    return job;
  }

  ProcessTree processes() {
    return processes;
  }

  boolean isAlive() {
    return jvm.isAlive();
  }

  double seconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Ends whatever is left of the job. If that includes its JVM, the job has failed. */
  Result end() throws IOException, InterruptedException {
    boolean hung = jvm.isAlive();
    if (hung) {
      // The JVM prints its threads' stacks into the log.
      new ProcessBuilder("sh", "-c", "kill -QUIT " + jvm.pid()).start().waitFor();
      jvm.waitFor(Duration.ofSeconds(2));
    }
    processes.kill();
    int status = jvm.waitFor();
    String cause =
        hung
            ? "its JVM was stopped after %.0f s".formatted(seconds())
            : "its JVM ended with status " + status;
    List<Outcome> outcomes = new ArrayList<>();
    String written = Files.readString(outcomesFile);
    // A crash can cut the last line short.
    written
        .substring(0, written.lastIndexOf('\n') + 1)
        .lines()
        .map(Outcome::parse)
        .forEach(outcomes::add);
    for (TestMethod method : job.methods()) {
      if (outcomes.stream().noneMatch(outcome -> outcome.accountsFor(method))) {
        outcomes.add(Outcome.failure(method.id(), "no result: " + cause));
      }
    }
    if (status != 0
        && outcomes.stream().noneMatch(outcome -> outcome.status() == Outcome.Status.FAILED)) {
      outcomes.add(Outcome.failure(job.classes().getLast().name(), cause));
    }
    return new Result(job, outcomes, processes.cost(seconds()), log);
  }
}
