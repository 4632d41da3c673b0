package io.tidemark.bench.overload;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A share of a spike's queries, for clusters that one machine cannot load. */
@Command(
    name = "crowd",
    description =
        "Sends the main job's queries for the minute of a spike, beside `overload --crowd`. It does not check the answers.",
    footer = "Exits with 3 if a target was missed.",
    sortOptions = false)
public final class CrowdCommand implements Callable<Integer> {
  /** A cold client would add its own delay, so it first sends this small part of the rate. */
  private static final int WARM_UP_DIVISOR = 20;

  private static final int WARM_UP_CONNECTIONS = 128;
  private static final Duration LONGEST_WARM_UP = Duration.ofSeconds(20);

  @Option(names = "--gateways", paramLabel = "HOST:PORT", split = ",", required = true)
  private List<String> gateways = new ArrayList<>();

  @Option(names = "--queries", required = true, description = "Queries per second.")
  private long rate;

  @Option(names = "--seed", required = true, description = "That of the main run.")
  private long seed;

  @Option(
      names = "--at",
      paramLabel = "INSTANT",
      required = true,
      description = "When the main run says that the trouble starts.")
  private @Nullable Instant at;

  @Option(names = "--connections", description = "Default: 1600.")
  private int connections = 1600;

  @Override
  public Integer call() throws InterruptedException {
    long startMillis = requireNonNull(at).toEpochMilli();
    Marketplace marketplace =
        new Marketplace(
            seed,
            new Schedule(startMillis - LONGEST_WARM_UP.toMillis(), 1, 1),
            Marketplace.Population.FULL);
    List<Gateway> targets = gateways.stream().map(Gateway::parse).toList();
    Answers answers = new Answers();
    Histogram answered = new Histogram(2);
    long refused = 0;
    long failed = 0;
    try (QueryLoad load =
            new QueryLoad(marketplace, targets, rate, connections, System.nanoTime(), answers);
        QueryLoad warmUp =
            new QueryLoad(
                marketplace,
                targets,
                Math.ceilDiv(rate, WARM_UP_DIVISOR),
                WARM_UP_CONNECTIONS,
                System.nanoTime(),
                answers)) {
      Stage.sleepUntil(startMillis - LONGEST_WARM_UP.toMillis());
      warmUp.start(
          Duration.ZERO, Duration.ofMillis(Math.max(0, startMillis - System.currentTimeMillis())));
      Stage.sleepUntil(startMillis);
      answers.take();
      load.start(Duration.ZERO, Spike.LENGTH);
      for (int second = 1; second <= Spike.LENGTH.toSeconds(); second++) {
        Stage.sleepUntil(startMillis + second * 1000L);
        if (second == Spike.LENGTH.toSeconds()) {
          load.finish();
        }
        Answers.Tally tally = answers.take();
        answered.add(tally.answered());
        refused += tally.refused();
        failed += tally.failed();
        System.out.printf(
            "%3d s  %,7d answered, p99 %,7.1f ms  %,7d refused  %,d failed%n",
            second,
            tally.answered().getTotalCount(),
            tally.answered().getValueAtPercentile(99) / 1e3,
            tally.refused(),
            tally.failed());
      }
    }
    System.out.printf("%,d answered and %,d refused in all%n", answered.getTotalCount(), refused);
    List<Target> judged =
        List.of(
            Target.atMost(
                "p99 of answered queries",
                answered.getValueAtPercentile(99) / 1e3,
                Spike.P99_MILLIS,
                "ms"),
            Target.atMost("errors other than 53000", (double) failed, 0, "in all"));
    judged.forEach(target -> System.out.println(target.line()));
    return judged.stream().allMatch(Target::met) ? 0 : OverloadCommand.TARGET_MISSED;
  }
}
