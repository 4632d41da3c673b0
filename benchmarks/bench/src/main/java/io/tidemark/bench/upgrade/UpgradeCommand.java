package io.tidemark.bench.upgrade;

import io.tidemark.bench.marrowgate.MainJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of the upgrade drill. */
@Command(
    name = "upgrade",
    description = {
      "Runs the main job while the nodes are upgraded one by one, put back, upgraded again and finalized, and checks its answers.",
      "It ends with the last step, or after 30 minutes unless --seconds allows more."
    },
    footer =
        "Exits with 1 if an answer was wrong, commits paused for more than 1 s, a query failed for another reason than its gateway's stop, or a step failed.",
    sortOptions = false)
public final class UpgradeCommand implements Callable<Integer> {
  private static final int LONGEST_SECONDS = 1800;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "The later release, or a checkout of it. testing/next-release/build makes one.")
  private Path next = Path.of("");

  @Mixin private MainJob job = new MainJob();

  @Override
  public Integer call() throws Exception {
    job.require(job.isLocal(), "the nodes of a cluster named by --gateways cannot be restarted");
    job.require(Files.isExecutable(next.resolve("bin/tidemark")), next + " has no bin/tidemark");
    job.lastAtLeast(LONGEST_SECONDS);
    job.checkOnlyAtEnd();
    Upgrading upgrading = new Upgrading(next);
    boolean right = job.run(upgrading);
    upgrading.report().forEach(System.out::println);
    return right && upgrading.wentUnnoticed() ? 0 : 1;
  }
}
