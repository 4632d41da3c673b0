package io.tidemark.bench.peakday;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.watch.StalenessWatcher;
import io.tidemark.bench.watch.StateWatcher;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Joins the day's phases and measurements to a run of the main job. */
final class PeakDay implements Scenario {
  private static final List<String> CRITICAL =
      List.of("item_stock", "seller_revenue", "seller_hourly", "top_sellers", "fraud_score");
  private static final Duration OVERTIME = Duration.ofMinutes(3);

  private final Duration warmUp;
  private final Duration length;
  private final RandomGenerator random;
  private final Latencies latencies = new Latencies();
  private String brokers = "";
  private Duration usualRetention = Duration.ZERO;
  private @Nullable LocalCluster cluster;
  private @Nullable Running running;
  private volatile @Nullable DayReport report;
  private volatile @Nullable FraudRules rules;
  private volatile boolean needsAllOrders = true;
  private Set<String> deaths = Set.of();

  private record Running(
      Job job,
      Day day,
      Agenda agenda,
      StateWatcher states,
      StalenessWatcher staleness,
      Retention retention,
      Rates rates) {}

  PeakDay(Duration warmUp, Duration length, long seed) {
    this.warmUp = warmUp;
    this.length = length;
    random = new SplittableRandom(seed);
  }

  DayReport report() {
    return requireNonNull(report);
  }

  Set<String> deaths() {
    return deaths;
  }

  @Override
  public boolean expectsFaults() {
    return true;
  }

  @Override
  public void clusterStarted(LocalCluster started) {
    cluster = started;
  }

  /** The replacement reads all orders again. */
  @Override
  public Duration retention(EventStream stream, Duration usual) {
    usualRetention = usual;
    return stream == EventStream.ORDERS ? usual.plus(warmUp).plus(length).plus(OVERTIME) : usual;
  }

  @Override
  public void viewsCreated(Gateway gateway, String kafka)
      throws SQLException, InterruptedException {
    brokers = kafka;
    RetryingClient client = new RetryingClient(List.of(gateway));
    for (String view : CRITICAL) {
      client.value("ALTER MATERIALIZED VIEW " + view + " SET (priority = 'critical')");
    }
    client.value(PriceList.DEFINITION);
    FraudRules.create(client, brokers);
  }

  @Override
  public void loadStarts(Job job) {
    // Latencies are kept by whole seconds of the clock.
    long startMillis = System.currentTimeMillis() / 1000 * 1000 + warmUp.toMillis();
    Day day = new Day(job, requireNonNull(cluster), length, random, latencies);
    Agenda agenda = new Agenda(startMillis, length);
    running =
        new Running(
            job,
            day,
            agenda,
            new StateWatcher(job.gateways(), startMillis),
            new StalenessWatcher(job.gateways()),
            new Retention(brokers, usualRetention),
            new Rates(brokers, job.marketplace().schedule().startMillis()));
    agenda.start(
        random,
        phase -> {
          try {
            day.run(phase);
          } finally {
            if (phase == Phase.REPLACEMENT) {
              needsAllOrders = false;
            }
          }
        });
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    Running run = requireNonNull(running);
    if (second == 0) {
      run.staleness.reset();
    }
    run.retention.follow(
        schedule, sightings, needsAllOrders ? Retention.ALL : run.staleness.ofStalestSource());
  }

  @Override
  public QueryLoad.Listener queries() {
    return latencies;
  }

  @Override
  public Told loadEnded() {
    Running run = requireNonNull(running);
    EventLoad.setRetention(brokers, Retention.ALL, EventStream.values());
    run.staleness.close();
    run.agenda.finish(OVERTIME);
    run.states.close();
    deaths = requireNonNull(cluster).deaths();
    return run.day.told();
  }

  @Override
  public void check(List<Sighting> sightings, Verdict verdict)
      throws SQLException, InterruptedException {
    Running run = requireNonNull(running);
    Schedule schedule = run.job.marketplace().schedule();
    report = new DayReport(run.agenda, schedule, sightings, latencies, run.states, run.staleness);
    // The checks are long, so the figures come now too.
    report.lines().forEach(System.out::println);
    if (!run.agenda.failures().isEmpty() || !deaths.isEmpty()) {
      // The checks need their gateway.
      requireNonNull(cluster).restart();
    }
    rules =
        new FraudRules(
            run.job.marketplace(), sightings.getLast().offsets().of(EventStream.ORDERS), run.rates);
    run.day.checkAnalyst(verdict);
    run.day.checkPrices(run.job.gateways().getFirst(), verdict);
    rules.checkViewsAndTopics(run.job.gateways(), brokers, verdict);
  }

  @Override
  public void checkRestored(List<Gateway> gateways, Verdict verdict)
      throws SQLException, InterruptedException {
    Running run = requireNonNull(running);
    // The backup ends with the load.
    if (!run.agenda.overran().contains(Phase.COPY)) {
      run.day.checkPrices(gateways.getFirst(), verdict);
    }
    requireNonNull(rules).checkViews(gateways, verdict);
  }
}
