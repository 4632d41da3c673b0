package io.tidemark.bench.dashboards;

import com.google.common.collect.Iterables;
import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark of SUBSCRIBE. */
@Command(
    name = "dashboards",
    description =
        "Runs the main job on the built-in generator, with and without subscribers of each kind,"
            + " and checks what each subscriber ends up with.",
    footer = "Exits with 1 if a subscriber was wrong or cut off.",
    sortOptions = false)
public final class DashboardsCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration SETTLING = Duration.ofSeconds(6);
  private static final int PARTITIONS = 8;

  /** What the subscribers follow. */
  enum Kind {
    /** All follow the leaderboard. */
    SHARED,
    /** Each follows the dashboard of another of the busiest sellers. */
    OWN,
    /** One follows all of seller_revenue. */
    WHOLE
  }

  @Option(names = "--subscribers", converter = Positive.class, description = "Default: 8000.")
  private long subscribers = 8000;

  @Option(names = "--kinds", split = ",", description = "Default: SHARED,OWN,WHOLE.")
  private List<Kind> kinds = List.of(Kind.values());

  @Option(
      names = "--rate",
      converter = Positive.class,
      description = "Events a second. Default: 100000.")
  private long rate = 100_000;

  @Option(
      names = "--seconds",
      converter = Positive.class,
      description = "For each measurement. Default: 10.")
  private long seconds = 10;

  @Mixin private TestbedOptions where = new TestbedOptions();

  /** When each epoch was first read by a query, and how much later subscribers had it. */
  private final Map<Long, Long> firstReadNanos = new ConcurrentHashMap<>();

  private final Recorder delayMillis = new Recorder(3);

  @Override
  public Integer call() throws Exception {
    try (Testbed testbed = new Testbed(where.withoutKafka())) {
      testbed.start();
      try (Connection control = testbed.gateways().getFirst().connect(PATIENCE)) {
        long seed = new SecureRandom().nextLong(Long.MAX_VALUE);
        System.out.printf("Seed %d; logs in %s%n", seed, testbed.dir());
        Schedule schedule = new Schedule(System.currentTimeMillis(), rate, PARTITIONS);
        Marketplace marketplace = new Marketplace(seed, schedule, Marketplace.Population.FULL);
        for (String sql :
            Iterables.concat(Scripts.generatedSources(seed, marketplace), Scripts.views())) {
          Scripts.value(control, sql);
        }
        Thread.sleep(SETTLING.multipliedBy(2));
        boolean right = true;
        for (Kind kind : kinds) {
          Thread.sleep(SETTLING);
          right &= run(kind, testbed, control);
        }
        return right ? 0 : 1;
      }
    }
  }

  private boolean run(Kind kind, Testbed testbed, Connection control) throws Exception {
    double coresWithout = busyCores(testbed, control);
    List<Gateway> gateways = testbed.gateways();
    List<Dashboard> all = new ArrayList<>();
    for (String query : queries(kind, control)) {
      all.add(
          new Dashboard(
              gateways.get(all.size() % gateways.size()).connect(PATIENCE),
              query,
              this::committed));
      Thread.startVirtualThread(all.getLast());
    }
    Thread.sleep(SETTLING);
    delayMillis.reset();
    long changes = -all.stream().mapToLong(dashboard -> dashboard.changes).sum();
    long commits = -all.stream().mapToLong(dashboard -> dashboard.commits).sum();
    double cores = busyCores(testbed, control);
    changes += all.stream().mapToLong(dashboard -> dashboard.changes).sum();
    commits += all.stream().mapToLong(dashboard -> dashboard.commits).sum();
    Histogram delays = delayMillis.getIntervalHistogram();
    long wrong = check(all, gateways.getFirst(), control);
    System.out.printf(
        Locale.ROOT,
        "%-6s %,d subscribers: %.2f cores busy (%.2f without), %,d changes/s, %,d commits/s;"
            + " p50 %d p99 %d ms behind a query; %d wrong or cut off%n",
        kind,
        all.size(),
        cores,
        coresWithout,
        changes / seconds,
        commits / seconds,
        delays.getValueAtPercentile(50),
        delays.getValueAtPercentile(99),
        wrong);
    return wrong == 0;
  }

  private List<String> queries(Kind kind, Connection control) throws SQLException {
    return switch (kind) {
      case SHARED ->
          Collections.nCopies(Math.toIntExact(subscribers), Scripts.query("leaderboard"));
      case OWN -> {
        String busiest =
            "SELECT seller_id FROM seller_revenue ORDER BY orders DESC LIMIT " + subscribers;
        String ids = Scripts.value(control, "SELECT array_to_string(ARRAY(" + busiest + "), ' ')");
        String dashboard = Scripts.query("seller_dashboard");
        yield Stream.of(ids.split(" ", -1)).map(id -> dashboard.replace("$1", id)).toList();
      }
      case WHOLE -> List.of("TABLE seller_revenue");
    };
  }

  private double busyCores(Testbed testbed, Connection control) throws Exception {
    double before = testbed.engineUsage().cpuSeconds();
    long start = System.nanoTime();
    while (System.nanoTime() - start < Duration.ofSeconds(seconds).toNanos()) {
      firstReadNanos.putIfAbsent(epoch(control), System.nanoTime());
      Thread.sleep(10);
    }
    return (testbed.engineUsage().cpuSeconds() - before)
        / ((double) (System.nanoTime() - start) / 1e9);
  }

  private void committed(long epoch) {
    Long read = firstReadNanos.get(epoch);
    delayMillis.recordValue(read == null ? 0 : Math.max(0, System.nanoTime() - read) / 1_000_000);
  }

  private static long check(List<Dashboard> all, Gateway gateway, Connection control)
      throws Exception {
    Scripts.alterSources(gateway, "PAUSE");
    Thread.sleep(Duration.ofSeconds(1));
    long still = epoch(control);
    Map<String, Long> expected = new HashMap<>();
    long wrong = 0;
    for (Dashboard dashboard : all) {
      while (dashboard.epoch < still && dashboard.failure == null) {
        Thread.sleep(10);
      }
      if (!expected.containsKey(dashboard.query)) {
        expected.put(dashboard.query, Dashboard.checksum(control, dashboard.query));
      }
      if (dashboard.failure != null
          || !Objects.equals(expected.get(dashboard.query), dashboard.checksum)) {
        System.out.printf("Wrong at epoch %d: %s%n", dashboard.epoch, dashboard.failure);
        wrong++;
      }
      dashboard.close();
    }
    Scripts.alterSources(gateway, "RESUME");
    return wrong;
  }

  private static long epoch(Connection connection) throws SQLException {
    return Long.parseLong(Scripts.value(connection, "SELECT current_epoch()"));
  }
}
