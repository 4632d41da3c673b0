package io.tidemark.bench.elastic;

import io.tidemark.bench.marrowgate.MainJob;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of the benchmark of growing and shrinking. */
@Command(
    name = "elastic",
    description = {
      "Runs the main job while the workers are doubled and halved again, and checks its answers.",
      "With --gateways it tells you when to start the new workers."
    },
    footer =
        "Exits with 1 if an answer was wrong, a query failed, the tables fell more than 2 s behind, or the changes did not end in time.",
    sortOptions = false)
public final class ElasticCommand implements Callable<Integer> {
  @Option(
      names = "--hold",
      paramLabel = "SECONDS",
      description = "How long to run at each size before the next change. Default: 10.")
  private int holdSeconds = 10;

  @Option(
      names = "--remove-old",
      description =
          "Halves by removing the first workers rather than the new ones. They must have no other role.")
  private boolean removeOld;

  @Mixin private MainJob job = new MainJob();

  @Override
  public Integer call() throws Exception {
    job.require(holdSeconds >= 0, "--hold must not be negative");
    job.require(!removeOld || !job.isLocal(), "--remove-old needs --gateways");
    Resizing resizing = new Resizing(Duration.ofSeconds(holdSeconds), removeOld);
    boolean right = job.run(resizing);
    resizing.report().forEach(System.out::println);
    return right && resizing.wentUnnoticed() ? 0 : 1;
  }
}
