package io.tidemark.bench.flink;

import io.tidemark.bench.backlog.Backlog;
import io.tidemark.bench.backlog.Effort;
import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backlog.Pipeline;
import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares Tidemark with Flink SQL on Marrowgate's main job. */
@Command(
    name = "flink",
    description =
        "Runs Marrowgate's main job over one backlog in Kafka, first on Tidemark and then on Flink"
            + " SQL, and prints events per CPU second. Flink discards its output.",
    footer = "The first run downloads Flink. Exits with 1 if one of Tidemark's tables was wrong.",
    sortOptions = false)
public final class FlinkCommand implements Callable<Integer> {
  private static final Tuning BEST =
      Tuning.parse("sql=rewritten,state=changelog,phases=1,batch=0,collector=Parallel");

  @Option(names = "--events", converter = Positive.class, description = "Default: 60000000.")
  private long events = 60_000_000;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Runs each job for this long before it is measured. Default: 10.")
  private int warmupSeconds = 10;

  @Mixin private Tuning.Options tunings = new Tuning.Options();
  @Mixin private History.Options traffic = new History.Options();
  @Mixin private TestbedOptions where = new TestbedOptions();

  @Override
  public Integer call() throws Exception {
    Flink.build();
    Duration warmup = Duration.ofSeconds(warmupSeconds);
    try (Testbed testbed = new Testbed(where)) {
      System.out.printf("Seed %d; logs in %s%n", traffic.seed(), testbed.dir());
      testbed.start();
      History history = traffic.endingNow(events);
      Backlog backlog = Backlog.write(testbed.brokers(), history.topics());
      Effort ours;
      try (Pipeline pipeline = new Pipeline(testbed, backlog, Scripts.mainJob(testbed.brokers()))) {
        ours = pipeline.drain(warmup);
        System.out.println("Tidemark " + ours.describe());
        if (!history.checkTables(testbed.gateways().getFirst())) {
          return 1;
        }
      }
      testbed.stopCluster();
      Flink flink = new Flink(testbed, warmup);
      var _ =
          flink.bestRatio(
              "   ",
              tuning -> flink.script("marrowgate-" + tuning.choice("sql") + ".sql"),
              tunings,
              BEST,
              ours);
      return 0;
    }
  }
}
