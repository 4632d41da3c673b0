package io.tidemark.bench.replace;

import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark of a replacement beside live events. */
@Command(
    name = "replace",
    description =
        "Builds seller_revenue over a history of orders, half of them in one partition, and then"
            + " replaces it while more arrive. Prints both rates and the worst lag, and checks the"
            + " result.",
    footer = "Exits with 1 if the table was wrong.",
    sortOptions = false)
public final class ReplaceCommand implements Callable<Integer> {
  private static final int PARTITIONS = 64;
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(50);
  private static final long FRESH_MILLIS = 1000;

  @Option(
      names = "--events",
      converter = Positive.class,
      description = "Orders of history. Default: 200000000.")
  private long events = 200_000_000;

  @Option(
      names = "--rate",
      converter = Positive.class,
      description = "Live orders a second. Default: 450000, as in the standard load.")
  private long rate = 450_000;

  @Option(names = "--untidy", description = "As for marrowgate.")
  private boolean untidy;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

  @Mixin private TestbedOptions where = new TestbedOptions();

  @Override
  public Integer call() throws Exception {
    try (Testbed testbed = new Testbed(where)) {
      System.out.printf("Seed %d; logs in %s%n", seed, testbed.dir());
      testbed.start();
      EventLoad.createTopics(testbed.brokers(), List.of("orders"), PARTITIONS, Duration.ofDays(1));
      long writtenMillis = System.currentTimeMillis() - 1000 * events / rate;
      // Orders are three tenths of a schedule's events.
      Schedule schedule = new Schedule(writtenMillis + 1, rate * 10 / 3, PARTITIONS, true);
      Orders orders =
          new Orders(
              new Marketplace(seed, schedule, Marketplace.Population.FULL),
              testbed.brokers(),
              untidy);
      while (System.currentTimeMillis() - writtenMillis > FRESH_MILLIS) {
        long nowMillis = System.currentTimeMillis();
        orders.writeHistory(writtenMillis, nowMillis);
        writtenMillis = nowMillis;
      }
      return measure(testbed, orders, writtenMillis) ? 0 : 1;
    }
  }

  private static boolean measure(Testbed testbed, Orders orders, long writtenMillis)
      throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    FutureTask<Long> live = start(() -> orders.writeLive(writtenMillis, stopped::get));
    try (Connection admin = testbed.gateways().getFirst().connect(PATIENCE);
        Connection watcher = testbed.gateways().getLast().connect(PATIENCE)) {
      Scripts.value(admin, Scripts.sources(testbed.brokers()).getFirst());
      System.out.println("First build: " + build(testbed, orders, admin, 1));
      while (lagMillis(watcher, orders.schedule()) > FRESH_MILLIS) {
        Thread.sleep(BETWEEN_POLLS);
      }
      FutureTask<String> replacing = start(() -> build(testbed, orders, admin, 2));
      long worstMillis = 0;
      while (!replacing.isDone()) {
        worstMillis = Math.max(worstMillis, lagMillis(watcher, orders.schedule()));
        Thread.sleep(BETWEEN_POLLS);
      }
      System.out.printf("Replacement: %s; worst lag %d ms%n", replacing.get(), worstMillis);
      stopped.set(true);
      return check(watcher, orders, live.get());
    }
  }

  private static String build(Testbed testbed, Orders orders, Connection admin, int version)
      throws SQLException {
    long startMillis = System.currentTimeMillis();
    long history = orders.countDueBy(startMillis);
    double cpuSeconds = testbed.engineUsage().cpuSeconds();
    Scripts.value(admin, view(version));
    double seconds = (System.currentTimeMillis() - startMillis) / 1e3;
    return String.format(
        Locale.ROOT,
        "%,d orders in %.1f s, %.2f million a second on %.1f cores",
        history,
        seconds,
        history / seconds / 1e6,
        (testbed.engineUsage().cpuSeconds() - cpuSeconds) / seconds);
  }

  /** Its filter passes every order, and makes each version another query. */
  private static String view(int version) {
    return """
    CREATE OR REPLACE MATERIALIZED VIEW seller_revenue AS
    SELECT seller_id, count(*) AS events,
           sum(CASE kind WHEN 'placed' THEN quantity ELSE -quantity END) AS units,
           sum(CASE kind WHEN 'placed' THEN quantity ELSE -quantity END * unit_price) AS revenue
    FROM orders WHERE quantity > -%d GROUP BY seller_id\
    """
        .formatted(version);
  }

  /** Returns for how long the oldest order that the tables lack has been due. */
  private static long lagMillis(Connection watcher, Schedule schedule) throws SQLException {
    long oldestMillis = Long.MAX_VALUE;
    try (Statement sql = watcher.createStatement();
        ResultSet rows =
            sql.executeQuery("SELECT partition_id, next_offset FROM tidemark.source_offsets")) {
      while (rows.next()) {
        long dueMillis = schedule.dueMillis(EventStream.ORDERS, rows.getInt(1), rows.getLong(2));
        oldestMillis = Math.min(oldestMillis, dueMillis);
      }
    }
    return System.currentTimeMillis() - oldestMillis;
  }

  private static boolean check(Connection watcher, Orders orders, long endMillis)
      throws SQLException, InterruptedException {
    while (System.currentTimeMillis() - lagMillis(watcher, orders.schedule()) < endMillis) {
      Thread.sleep(BETWEEN_POLLS);
    }
    Thread.sleep(FRESH_MILLIS);
    String expected = orders.countDueBy(endMillis) + " " + orders.checksumDueBy(endMillis);
    String found =
        Scripts.value(
            watcher, "SELECT sum(events) || ' ' || sum(seller_id * units) FROM seller_revenue");
    System.out.println(
        found.equals(expected)
            ? "The table's count and checksum are right"
            : "WRONG count and checksum: " + found + " instead of " + expected);
    return found.equals(expected);
  }

  private static <T> FutureTask<T> start(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
