package io.tidemark.bench.peakday;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.MainJob;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Schedule;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the fraud rules on a calm day, and tells how their state grows. */
@Command(
    name = "fraud",
    description =
        "Runs the fraud rules beside the main job, checks them, and prints each view's state.",
    modelTransformer = PeakDayCommand.FewerOptions.class,
    sortOptions = false)
public final class FraudCommand implements Callable<Integer>, Scenario {
  private static final int PERIOD_SECONDS = 30;
  private static final String SIZES =
      """
      SELECT string_agg(relation || ' ' || megabytes, ', ' ORDER BY relation) FROM (
        SELECT relation, round(sum(memory_bytes + disk_bytes) / 1e6, 1) AS megabytes
        FROM tidemark.storage WHERE purpose = 'live rows' GROUP BY 1) AS sizes
      WHERE megabytes > 0
      """;

  @Mixin private MainJob mainJob = new MainJob();

  private String brokers = "";
  private @Nullable Job job;
  private @Nullable Rates rates;

  @Override
  public Integer call() throws Exception {
    mainJob.checkOnlyAtEnd();
    return mainJob.run(this) ? 0 : 1;
  }

  @Override
  public void viewsCreated(Gateway gateway, String kafka)
      throws SQLException, InterruptedException {
    brokers = kafka;
    FraudRules.create(new RetryingClient(List.of(gateway)), brokers);
  }

  @Override
  public void loadStarts(Job started) {
    job = started;
    rates = new Rates(brokers, started.marketplace().schedule().startMillis());
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    if (second % PERIOD_SECONDS != 0) {
      return;
    }
    try (Connection sql =
        requireNonNull(job).gateways().getFirst().connect(Duration.ofSeconds(10))) {
      System.out.println("Live rows in MB: " + Scripts.value(sql, SIZES));
    } catch (SQLException e) {
      System.out.println("No sizes: " + e.getMessage());
    }
  }

  @Override
  public void check(List<Sighting> sightings, Verdict verdict)
      throws SQLException, InterruptedException {
    Job ended = requireNonNull(job);
    try (HeldEpoch last =
        HeldEpoch.open(ended.gateways().getFirst(), ended.marketplace().schedule().partitions())) {
      FraudRules.check(
          ended, brokers, last.offsets().of(EventStream.ORDERS), requireNonNull(rates), verdict);
    }
  }
}
