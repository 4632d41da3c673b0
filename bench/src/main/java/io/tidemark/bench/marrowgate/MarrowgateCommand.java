package io.tidemark.bench.marrowgate;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command line of the main job's benchmark. */
@Command(
    name = "marrowgate",
    description = "Runs Marrowgate's main job from Kafka, checks its answers, and prints figures.",
    footer = "Exits with 1 if an answer was wrong or the run could not be completed.",
    sortOptions = false)
public final class MarrowgateCommand implements Callable<Integer> {
  private static final int MAX_KEYS = 100_000_000;

  @Mixin private LoadOptions load = new LoadOptions();
  @Mixin private TestbedOptions where = new TestbedOptions();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    require(load.rate > 0 && load.seconds > 0, "--rate and --seconds must be positive");
    require(load.connections > 0 && where.nodes > 0, "--connections and --nodes must be positive");
    require(load.keys > 0 && load.keys <= MAX_KEYS, "--keys must lie between 1 and " + MAX_KEYS);
    require(
        LongStream.of(
                load.queriesPerSecond(),
                load.warmupSeconds,
                load.backlog,
                load.retentionSeconds,
                where.engineCores)
            .allMatch(value -> value >= 0),
        "no count or duration may be negative");
    try (Testbed testbed = new Testbed(where)) {
      System.out.printf("Seed %d; logs in %s%n", load.seed, testbed.dir());
      testbed.start();
      Outcome outcome = new Run(load, testbed).call();
      new Report(load, where.engineCores, outcome).lines().forEach(System.out::println);
      return outcome.verdict().wrong() == 0 && outcome.drained() ? 0 : 1;
    }
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(requireNonNull(spec).commandLine(), message);
    }
  }
}
