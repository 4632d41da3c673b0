package io.tidemark.bench.marrowgate;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of the main job's benchmark. */
@Command(
    name = "marrowgate",
    description = "Runs Marrowgate's main job from Kafka, checks its answers, and prints figures.",
    footer = "Exits with 1 if an answer was wrong or the run could not be completed.",
    sortOptions = false)
public final class MarrowgateCommand implements Callable<Integer> {
  @Mixin private MainJob job = new MainJob();

  @Option(
      names = "--drill",
      description =
          "After the measured time, destroys all nodes and disks while the events go on, and restores the backup.")
  private boolean drill;

  @Override
  public Integer call() throws Exception {
    if (drill) {
      job.addDrill();
    }
    return job.run(Scenario.CALM) ? 0 : 1;
  }
}
