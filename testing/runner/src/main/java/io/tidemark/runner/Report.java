package io.tidemark.runner;

import io.tidemark.runner.Outcome.Status;
import io.tidemark.runner.RunningJob.Result;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells of each job as it ends, and sums up the run. */
final class Report {
  /** The file that names what failed, one class or method on each line. */
  static final String FAILED = "failed.txt";

  private static final int PRINTED_COSTS = 80;

  private final PrintStream out;
  private final int jobs;
  private final boolean mustRunAll;
  private final List<Result> results = new ArrayList<>();
  private final List<Outcome> leftOut = new ArrayList<>();
  private final long startNanos = System.nanoTime();

  Report(PrintStream out, int jobs, boolean mustRunAll) {
    this.out = out;
    this.jobs = jobs;
    this.mustRunAll = mustRunAll;
  }

  void leaveOut(Job job, String reason) {
    job.methods()
        .forEach(method -> leftOut.add(new Outcome(Status.LEFT_OUT, method.id(), "", 0, reason)));
  }

  void add(Result result) {
    results.add(result);
    out.printf(
        "[%s %3d/%d] %s %s, %.0f s%n",
        elapsed(),
        results.size(),
        jobs,
        result.failures().isEmpty() ? "ok  " : "FAIL",
        result.job().name(),
        result.cost().wallSeconds());
    failuresOf(result).forEach(out::println);
  }

  boolean passed() {
    return count(Status.FAILED) == 0 && (leftOut.isEmpty() || !mustRunAll);
  }

  /** Prints the summary, and leaves it in the folder beside the lists of all tests and costs. */
  void finish(Path folder) throws IOException {
    List<String> costs = costs().lines();
    Files.write(folder.resolve("costs.txt"), costs);
    Files.write(
        folder.resolve(FAILED),
        outcomes()
            .filter(outcome -> outcome.status() == Status.FAILED)
            .map(Outcome::id)
            .distinct()
            .toList());
    Files.write(
        folder.resolve("tests.txt"),
        outcomes()
            .filter(outcome -> outcome.status() != Status.ENDED)
            .map(outcome ->
                String.join("\t", outcome.id(), outcome.title(), outcome.status().name()))
            .sorted()
            .toList());
    List<String> summary = new ArrayList<>();
    outcomes()
        .filter(outcome -> outcome.status() == Status.SKIPPED)
        .map(outcome -> "SKIPPED %s: %s".formatted(outcome.id(), outcome.message()))
        .sorted()
        .forEach(summary::add);
    leftOut.stream()
        .map(outcome ->
            "LEFT OUT %s %s".formatted(TestMethod.classOf(outcome.id()), outcome.message()))
        .distinct()
        .sorted()
        .forEach(summary::add);
    results.forEach(result -> summary.addAll(failuresOf(result)));
    double cpuSeconds = results.stream().mapToDouble(result -> result.cost().cpuSeconds()).sum();
    summary.add(
        "The tests took %s, and %.0f CPU-minutes. Their logs are in %s."
            .formatted(elapsed(), cpuSeconds / 60, folder));
    summary.add(
        "%d passed, %d failed, %d skipped"
            .formatted(count(Status.PASSED), count(Status.FAILED), count(Status.SKIPPED)));
    if (!leftOut.isEmpty()) {
      summary.add(
          "%s: %d test methods did not fit this machine, and were not run. tests.txt names each."
              .formatted(mustRunAll ? "FAILED" : "INCOMPLETE", leftOut.size()));
    }
    Files.write(folder.resolve("summary.txt"), summary);
    out.printf(
        "%n%s%n%n%s%n",
        costs.stream().limit(PRINTED_COSTS + 1).collect(Collectors.joining("\n")),
        String.join("\n", summary));
  }

  private static List<String> failuresOf(Result result) {
    return result.failures().stream()
        .map(failure ->
            "FAILED %s %s%n    %s%n    %s"
                .formatted(
                    TestMethod.classOf(failure.id()),
                    failure.title().isEmpty()
                        ? failure.id().replaceFirst(".*#", "")
                        : failure.title(),
                    failure.message(),
                    result.log()))
        .toList();
  }

  /** Divides each job's cost among its classes, by the time that each took. */
  private Costs costs() {
    Map<String, Cost> costs = new TreeMap<>();
    for (Result result : results) {
      List<String> names = result.job().classes().stream().map(TestClass::name).toList();
      List<Outcome> classes =
          result.outcomes().stream()
              .filter(outcome -> names.contains(outcome.id()) && outcome.seconds() > 0)
              .toList();
      double seconds = classes.stream().mapToDouble(Outcome::seconds).sum();
      classes.forEach(each ->
          costs.merge(each.id(), result.cost().times(each.seconds() / seconds), Cost::plus));
    }
    return new Costs(costs);
  }

  private Stream<Outcome> outcomes() {
    return Stream.concat(
        results.stream().flatMap(result -> result.outcomes().stream()), leftOut.stream());
  }

  private long count(Status status) {
    return outcomes().filter(outcome -> outcome.status() == status).count();
  }

  private String elapsed() {
    Duration time = Duration.ofNanos(System.nanoTime() - startNanos);
    return "%d:%02d".formatted(time.toMinutes(), time.toSecondsPart());
  }
}
