package io.tidemark.bench.peakday;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.MainJob;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.watch.StalenessWatcher;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Schedule;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the fraud rules on a calm day, and tells their staleness, their cost and their state. */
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
  private static final String COSTS =
      """
      SELECT string_agg(name || ' ' || round((cpu_seconds * 1e6 / rows_in)::numeric, 2), ', ' ORDER BY name)
      FROM tidemark.view_costs WHERE rows_in > 0
      """;

  @Mixin private MainJob mainJob = new MainJob();

  private final List<String> figures = new ArrayList<>();
  private String brokers = "";
  private Duration usualRetention = Duration.ZERO;
  private @Nullable Retention retention;
  private @Nullable StalenessWatcher staleness;
  private @Nullable Job job;
  private @Nullable Rates rates;

  @Override
  public Integer call() throws Exception {
    mainJob.checkOnlyAtEnd();
    boolean isRight = mainJob.run(this);
    figures.forEach(System.out::println);
    return isRight ? 0 : 1;
  }

  @Override
  public Duration retention(EventStream stream, Duration usual) {
    usualRetention = usual;
    return usual;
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
    retention = new Retention(brokers, usualRetention);
    staleness = new StalenessWatcher(started.gateways());
    rates = new Rates(brokers, started.marketplace().schedule().startMillis());
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    StalenessWatcher watcher = requireNonNull(staleness);
    requireNonNull(retention).follow(schedule, sightings, watcher.ofStalestSource());
    if (second == 0) {
      watcher.reset();
    }
    if (second % PERIOD_SECONDS == 0) {
      System.out.println(sizes());
    }
  }

  /** Prints the figures now too, since an engine that is too slow takes long to catch up. */
  @Override
  public Told loadEnded() {
    StalenessWatcher watcher = requireNonNull(staleness);
    EventLoad.setRetention(brokers, Retention.ALL, EventStream.values());
    watcher.close();
    FraudRules.VIEWS.forEach(
        view -> figures.add("%-17s%s".formatted(view, watcher.describe(view))));
    figures.add("CPU microseconds for a row: " + figure(COSTS));
    figures.add(sizes());
    figures.forEach(System.out::println);
    return Scenario.super.loadEnded();
  }

  @Override
  public List<String> viewsStalerThan(Duration target) {
    return requireNonNull(staleness).stalerThan(target, FraudRules.VIEWS);
  }

  private String sizes() {
    return "Live rows in MB: " + figure(SIZES);
  }

  private String figure(String query) {
    try (Connection sql =
        requireNonNull(job).gateways().getFirst().connect(Duration.ofSeconds(10))) {
      return Scripts.value(sql, query);
    } catch (SQLException e) {
      return "unknown: " + e.getMessage();
    }
  }

  @Override
  public void check(List<Sighting> sightings, Verdict verdict)
      throws SQLException, InterruptedException {
    Job ended = requireNonNull(job);
    long[] ends = sightings.getLast().offsets().of(EventStream.ORDERS);
    new FraudRules(ended.marketplace(), ends, requireNonNull(rates))
        .checkViewsAndTopics(ended.gateways(), brokers, verdict);
  }
}
