package io.tidemark.bench.failover;

import io.tidemark.bench.marrowgate.MainJob;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of the failover benchmark. */
@Command(
    name = "failover",
    description = "Runs the main job while nodes fail, checks its answers, and lists the outages.",
    footer = "Exits with 1 if an answer was wrong or the run could not be completed.",
    sortOptions = false)
public final class FailoverCommand implements Callable<Integer> {
  /** The job holds an epoch open this near its end, which the loss of a gateway would break. */
  private static final int CALM_END_SECONDS = 20;

  @Option(
      names = "--fault",
      split = ",",
      description = {
        "Faults for the local nodes, which are repeated in this order. KILL, TERM, PAUSE or WIPE hits each node in turn, or with @leader, @follower or @worker one of that kind. KILL_ALL kills them all, PAUSE_ALL pauses them all, and PAUSE_SOURCES pauses all sources.",
        "A+B injects B once A has lasted --away, and heals both together. Default: the faults are left to you."
      })
  private List<String> faults = new ArrayList<>();

  @Option(
      names = "--every",
      paramLabel = "SECONDS",
      description = "From one fault to the next. Default: 30.")
  private int periodSeconds = 30;

  @Option(
      names = "--away",
      paramLabel = "SECONDS",
      description = "How long a node stays away. Default: 8.")
  private int awaySeconds = 8;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Writes each second's worst stall, lag and query, and its failures, as CSV.")
  private @Nullable Path timeline;

  @Mixin private MainJob job = new MainJob();

  @Override
  public Integer call() throws Exception {
    Failover.Plan plan = faults.isEmpty() ? null : plan();
    try (PrintWriter csv =
        new PrintWriter(
            timeline == null ? Writer.nullWriter() : Files.newBufferedWriter(timeline))) {
      Failover failover = new Failover(plan, csv);
      boolean right = job.run(failover);
      List<Outage> outages = failover.outages();
      System.out.println("Outages: " + outages.size());
      outages.forEach(outage -> System.out.println(outage.describe()));
      if (!failover.lateFailures().isEmpty()) {
        System.out.println("Failed or unanswered at the end: " + failover.lateFailures());
      }
      System.out.printf("Best rate over 3 s: %,d events a second%n", failover.bestRate());
      failover.table().forEach(System.out::println);
      return right ? 0 : 1;
    }
  }

  private Failover.Plan plan() {
    List<List<Injection>> chosen = faults.stream().map(Injection::parseAll).toList();
    job.require(job.isLocal(), "--fault cannot reach the nodes of a cluster named by --gateways");
    job.require(
        0 <= awaySeconds && awaySeconds < periodSeconds,
        "--away must be less than --every, and not negative");
    job.lastAtLeast(chosen.size() * periodSeconds + CALM_END_SECONDS);
    int tries = (job.seconds() - CALM_END_SECONDS) / periodSeconds;
    return new Failover.Plan(chosen, periodSeconds, Duration.ofSeconds(awaySeconds), tries);
  }
}
