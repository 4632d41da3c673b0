package io.tidemark.bench.failover;

import io.tidemark.bench.marrowgate.Harness;
import io.tidemark.bench.marrowgate.MainJob;
import io.tidemark.testkit.faults.GrayFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the benchmark of gray failures. */
@Command(
    name = "gray",
    description =
        "Runs the main job on at least five nodes while one half works, and judges what clients see.",
    footer =
        "Exits with 1 if an answer was wrong or copies were missing, and with 3 after a missed limit.",
    sortOptions = false)
public final class GrayCommand implements Callable<Integer> {
  /** Three coordinators, and a worker for each end of a link. */
  private static final int LEAST_NODES = 5;

  /** More than a cluster's command may take to start nodes. */
  private static final Duration START = Duration.ofMinutes(6);

  @Parameters(
      arity = "0..1",
      split = ",",
      paramLabel = "FAILURE[@worker|@leader|@follower]",
      description = {
        "stutter, hard-stutter, quarter-cpu, flap, fsync-stalls, slow-fsync, slow-link, slow-links, lossy-link, lossy-links, narrow-link, narrow-links, cut-link or kill; or none or restart-all.",
        "Default: none, and then all but kill on a worker and on the leader."
      })
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--lasts",
      paramLabel = "SECONDS",
      description = "How long a node half works. Default: 30.")
  private int lastsSeconds = 30;

  @Option(
      names = "--narrow",
      paramLabel = "BYTES",
      description = "What each connection on a narrow link carries in a second. Default: 500000.")
  private long narrowBytes = 500_000;

  @Mixin private MainJob job = new MainJob();

  @Override
  public Integer call() throws Exception {
    job.require(job.isLocal(), "gray cannot reach the nodes of a cluster named by --gateways");
    job.require(!job.hasServingNodes(), "gray takes no --serving");
    job.require(
        lastsSeconds >= 5 && narrowBytes > 0, "--lasts must be at least 5, and --narrow positive");
    List<GrayCase> cases =
        names.isEmpty() ? GrayCase.usual() : names.stream().map(GrayCase::parse).toList();
    Duration length = Duration.ofSeconds(lastsSeconds);
    job.nodesAtLeast(LEAST_NODES);
    job.harness(
        any(cases, GrayFault::hitsLinks)
            ? Harness.Reach.DISKS_AND_LINKS
            : any(cases, GrayFault::hitsDisk) ? Harness.Reach.DISKS : Harness.Reach.NOTHING);
    job.checkOnlyAtEnd();
    // The load ends with the last failure.
    Duration most = length.plus(START).plus(GrayFailures.PATIENCE).multipliedBy(cases.size() + 1);
    job.lastAtLeast(Math.toIntExact(most.toSeconds()));
    GrayFailures failures =
        new GrayFailures(new GrayFailures.Plan(cases, length, narrowBytes, job.seed()));
    boolean right = job.run(failures);
    boolean met = failures.report();
    System.out.println(
        (right ? "Answers and copies right" : "WRONG, INCOMPLETE OR SHORT OF COPIES")
            + (met ? "; all limits met" : "; limits MISSED"));
    return right ? (met ? 0 : 3) : 1;
  }

  private static boolean any(List<GrayCase> cases, Predicate<GrayFault> wanted) {
    return cases.stream()
        .anyMatch(each -> each instanceof GrayCase.Half half && wanted.test(half.fault()));
  }
}
