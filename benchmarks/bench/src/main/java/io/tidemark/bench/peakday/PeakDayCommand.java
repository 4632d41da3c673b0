package io.tidemark.bench.peakday;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.marrowgate.MainJob;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;

/** The command line of the peak day. */
@Command(
    name = "peak-day",
    description =
        "Runs the main job, the dashboards, the fraud rules and a backup through a pin, a hopeless view, a replacement, a COPY,"
            + " a spike, a kill, a pause and a rolling restart, at times drawn from the seed.",
    footer = {
      "The full day has --rate 2500000 --seconds 1800 --connections 8000. Phases shrink with --seconds,"
          + " the dashboards' queries with --rate, and the COPY with --keys.",
      "Exits with 1 if an answer was wrong, a phase failed or a node died, and with 3 if a target was missed."
    },
    modelTransformer = PeakDayCommand.FewerOptions.class,
    sortOptions = false)
public final class PeakDayCommand implements Callable<Integer> {
  private static final long FULL_RATE = 2_500_000;
  private static final long FULL_DASHBOARD_RATE = 8000;
  private static final int TARGET_MISSED = 3;

  @Mixin private MainJob job = new MainJob();

  /** Takes away the main job's options that do not go with the day's faults or its Kafka. */
  static final class FewerOptions implements CommandLine.IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      Stream.of(
              "--gateways",
              "--pids",
              "--beside",
              "--generator",
              "--nested",
              "--backlog",
              "--pin",
              "--samples",
              "--serving-cores")
          .forEach(name -> spec.remove(spec.findOption(name)));
      return spec;
    }
  }

  @Override
  public Integer call() throws Exception {
    job.addDashboards(Math.ceilDiv(job.rate() * FULL_DASHBOARD_RATE, FULL_RATE));
    job.checkOnlyAtEnd();
    job.addBackup();
    PeakDay day =
        new PeakDay(
            Duration.ofSeconds(job.warmupSeconds()), Duration.ofSeconds(job.seconds()), job.seed());
    boolean right = job.run(day);
    DayReport report = day.report();
    List<Target> targets = report.targets(day.deaths());
    Map<Phase, String> failures = report.agenda().failures();
    System.out.println();
    report.lines().forEach(System.out::println);
    System.out.println();
    targets.forEach(target -> System.out.println(target.line()));
    failures.forEach((phase, why) -> System.out.println("FAILED  " + phase.label() + ": " + why));
    if (!right || !failures.isEmpty() || !day.deaths().isEmpty()) {
      return 1;
    }
    return targets.stream().allMatch(Target::met) ? 0 : TARGET_MISSED;
  }
}
