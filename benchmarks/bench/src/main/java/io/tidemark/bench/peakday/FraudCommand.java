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
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the fraud rules on a calm day, and tells what they cost. */
@Command(
    name = "fraud",
    description =
        "Runs the fraud rules beside the main job, checks them, and prints each view's CPU time and state.",
    modelTransformer = PeakDayCommand.FewerOptions.class,
    sortOptions = false)
public final class FraudCommand implements Callable<Integer>, Scenario {
  private static final int PERIOD_SECONDS = 60;

  @Mixin private MainJob mainJob = new MainJob();

  private final Map<String, Double> cpuSeconds = new HashMap<>();
  private String brokers = "";
  private @Nullable Job job;
  private @Nullable Rates rates;
  private long orders;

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
      printCosts(sql);
    } catch (SQLException e) {
      System.out.println("No costs: " + e.getMessage());
    }
  }

  private void printCosts(Connection sql) throws SQLException {
    long before = orders;
    orders =
        Long.parseLong(
            Scripts.value(
                sql,
                "SELECT coalesce(sum(next_offset), 0) FROM tidemark.source_offsets WHERE source = 'timed_orders'"));
    try (var statement = sql.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT name, cpu_seconds, memory_bytes, disk_bytes, state FROM tidemark.view_costs JOIN (SELECT name, state FROM tidemark.relations) r USING (name) ORDER BY 1")) {
      while (rows.next()) {
        String name = rows.getString(1);
        double spent = rows.getDouble(2) - cpuSeconds.getOrDefault(name, 0.0);
        cpuSeconds.put(name, rows.getDouble(2));
        System.out.printf(
            Locale.ROOT,
            "  %-15s %6.2f CPU s per million orders, %7.1f MB in memory, %7.1f MB on disk, %s%n",
            name,
            spent * 1e6 / (double) Math.max(1, orders - before),
            rows.getDouble(3) / 1e6,
            rows.getDouble(4) / 1e6,
            rows.getString(5));
      }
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
