package io.tidemark.bench.nexmark;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.flink.Flink;
import io.tidemark.bench.flink.NexmarkOnFlink;
import io.tidemark.bench.flink.Tuning;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command line of the Nexmark benchmark. */
@Command(
    name = "nexmark",
    description =
        "Runs each Nexmark query over a backlog in Kafka, checks it against PostgreSQL, and prints"
            + " the events of its topics per CPU second of all nodes.",
    footer = "Exits with 1 if an answer was wrong or a query failed.",
    sortOptions = false)
public final class NexmarkCommand implements Callable<Integer> {
  @Option(
      names = "--events",
      converter = Positive.class,
      description = "People, auctions and bids together. Default: 10000000.")
  private long events = 10_000_000;

  @Option(
      names = "--rate",
      converter = Positive.class,
      description = "Events in each second of their own time. Default: 100000.")
  private long rate = 100_000;

  @Option(names = "--queries", split = ",", description = "Such as q4,q17. Default: all.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Runs each query for this long before it is measured. Default: 10.")
  private int warmupSeconds = 10;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

  @Option(names = "--flink", description = "Then runs the queries on Flink SQL.")
  private boolean withFlink;

  @Option(names = "--fleet", description = "Runs the pipelines of examples/fleet instead.")
  private boolean fleet;

  @Mixin private Tuning.Options tunings = new Tuning.Options();
  @Mixin private TestbedOptions where = new TestbedOptions();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    require(rate <= Auctions.MAX_RATE, "--rate can be at most " + Auctions.MAX_RATE);
    require(!(fleet && withFlink), "--fleet has no job for Flink");
    List<Definition> views = chosenViews();
    Duration warmup = Duration.ofSeconds(warmupSeconds);
    if (withFlink) {
      Flink.build();
    }
    try (Testbed testbed = new Testbed(where)) {
      System.out.printf("Seed %d; logs in %s%n", seed, testbed.dir());
      testbed.start();
      NexmarkRun run = new NexmarkRun(testbed, folder(), warmup);
      run.measure(
          fleet ? new Fleet(seed, rate).tables(events) : new Auctions(seed, rate).tables(events),
          views);
      if (withFlink) {
        testbed.stopCluster();
        NexmarkOnFlink.compare(new Flink(testbed, warmup), tunings, run.efforts());
      }
      return run.allRight() ? 0 : 1;
    }
  }

  private String folder() {
    return fleet ? "fleet" : "nexmark";
  }

  private List<Definition> chosenViews() {
    List<Definition> all = Definition.views(folder());
    List<String> known = all.stream().map(Definition::name).toList();
    require(known.containsAll(names), "--queries takes " + String.join(",", known));
    return all.stream().filter(view -> names.isEmpty() || names.contains(view.name())).toList();
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(requireNonNull(spec).commandLine(), message);
    }
  }
}
