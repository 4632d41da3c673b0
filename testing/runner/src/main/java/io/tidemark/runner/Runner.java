package io.tidemark.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The part of {@code bin/tidemark test} that comes after the build. */
@Command(
    name = "tidemark test",
    description = "Builds with all checks, and runs the tests side by side.",
    footer =
        "%n--no-build uses the last build. -Dquick builds without checks, and -PNAME with a Maven profile.")
public final class Runner implements Callable<Integer> {
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

  /** A job is taken to hang after this long, plus three times what it should take. */
  private static final double PATIENCE_SECONDS = 480;

  /** On a busy machine, a job that could use more CPUs may get no more than these. */
  private static final int SURE_CPUS = 8;

  @Parameters(paramLabel = "NAME", description = "Runs only these: Class or Class#method.")
  List<String> names = new ArrayList<>();

  @Option(names = "--failed", description = "Runs only what failed in the last run.")
  boolean failed;

  @Option(
      names = "--quick",
      description = "Leaves out the checks, the system tests and tests with the tag slow.")
  boolean quick;

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "Runs as many tests as fit into so many minutes, and names the others.")
  Optional<Integer> minutes = Optional.empty();

  @Option(
      names = "-D",
      paramLabel = "KEY=VALUE",
      mapFallbackValue = "true",
      description = "Sets a property for the tests, such as seeds. They may then take any time.")
  Map<String, String> properties = new TreeMap<>();

  @Option(names = "--help", usageHelp = true, description = "Shows this text.")
  boolean help;

  private final Machine machine = Machine.find();
  private final Path home;

  Runner(Path home) {
    this.home = home;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Runner(Path.of("").toAbsolutePath())).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    // With the default of a quarter of a large machine, each JVM would put off collecting garbage.
    List<String> options =
        new ArrayList<>(List.of("-Xmx" + Math.min(8192, machine.memoryMib() / 4) + "m"));
    if (machine.canPin()) {
      // Only Linux has them. They save the simulation a tenth of its time.
      options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off"));
    }
    properties.forEach((key, value) -> options.add("-D" + key + "=" + value));
    Checkout checkout = new Checkout(home, options);
    if (failed) {
      names.addAll(Files.readAllLines(checkout.latestResults().resolve(Report.FAILED)));
      if (names.isEmpty()) {
        System.out.println("Nothing failed in the last run.");
        return CommandLine.ExitCode.OK;
      }
    }
    List<TestClass> all = checkout.tests();
    for (String name : names) {
      if (all.stream()
          .flatMap(test -> test.methods().stream())
          .noneMatch(method -> method.isNamed(name))) {
        System.err.println("tidemark: there is no test " + name);
        return CommandLine.ExitCode.USAGE;
      }
    }
    Path results = checkout.startNewResults();
    List<Job> jobs = Job.plan(chosenOf(all), Costs.read(home.resolve("testing/runner/costs.txt")));
    Fit fit = names.isEmpty() ? Fit.of(jobs, machine, timeLimit()) : whateverTheyNeed(jobs);
    System.out.printf(
        "Running %d of %d jobs on %d CPUs and %d GiB. Their logs are in %s.%n",
        fit.fitting().size(),
        jobs.size(),
        machine.cpus().size(),
        machine.memoryMib() >> 10,
        results);
    boolean mustRunAll = Boolean.parseBoolean(System.getenv("CI"));
    Report report = new Report(System.out, fit.fitting().size(), mustRunAll);
    fit.leftOut().forEach(report::leaveOut);
    run(fit.fitting(), checkout, results, report);
    report.finish(results);
    return report.passed() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private Optional<Duration> timeLimit() {
    return minutes.map(Duration::ofMinutes);
  }

  /** Tests that were asked for by name run on any machine. */
  private Fit whateverTheyNeed(List<Job> jobs) {
    for (Job job : jobs) {
      Fit.lackOf(job, machine)
          .ifPresent(lack ->
              System.out.printf("%s %s, and may fail for want of that.%n", job.name(), lack));
    }
    return new Fit(jobs, Map.of());
  }

  private List<TestClass> chosenOf(List<TestClass> all) {
    return all.stream()
        .map(test ->
            test.only(method -> !quick || !(test.isSystemTest() || method.tags().contains("slow"))))
        .map(test ->
            test.only(method -> names.isEmpty() || names.stream().anyMatch(method::isNamed)))
        .filter(test -> !test.methods().isEmpty())
        .toList();
  }

  private void run(List<Job> jobs, Checkout checkout, Path results, Report report)
      throws IOException, InterruptedException {
    Schedule schedule = new Schedule(machine, jobs);
    List<RunningJob> running = new CopyOnWriteArrayList<>();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> running.forEach(job -> job.processes().kill())));
    long startNanos = System.nanoTime();
    while (!schedule.isDone()) {
      if (timeLimit()
          .map(limit -> System.nanoTime() - startNanos > limit.toNanos())
          .orElse(false)) {
        schedule.giveUpWaiting().forEach(job -> report.leaveOut(job, Fit.NEEDS_TIME));
      }
      // One start for each look, since a job is at its busiest in the beginning.
      double sharedLoad =
          running.stream()
              .filter(each -> each.job().ownCpus() == 0)
              .mapToDouble(each -> each.processes().load())
              .sum();
      Schedule.Slot slot = schedule.next(sharedLoad).orElse(null);
      if (slot != null) {
        running.add(new RunningJob(slot.job(), checkout, results, machine.prefixFor(slot.cpus())));
      }
      Thread.sleep(LOOK_INTERVAL);
      var children = ProcessTree.childrenByParent();
      for (RunningJob each : List.copyOf(running)) {
        each.processes().look(children);
        if (!each.isAlive() || hangs(each)) {
          report.add(each.end());
          running.remove(each);
          schedule.ended(each.job());
        }
      }
    }
  }

  private boolean hangs(RunningJob running) {
    Cost expected = running.job().expected();
    double seconds =
        Math.max(
            expected.wallSeconds(),
            expected.cpuSeconds() / Math.min(SURE_CPUS, machine.cpus().size()));
    return properties.isEmpty() && running.seconds() > PATIENCE_SECONDS + 3 * seconds;
  }
}
