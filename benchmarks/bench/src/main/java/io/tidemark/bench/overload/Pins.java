package io.tidemark.bench.overload;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyOut;

/**
 * Holds five pins and one slow statement through a node's death, and reads the pins again and again
 * on changing gateways. Its times are in elevenths of a pin's life, which are minutes at full size.
 */
final class Pins implements Trouble {
  private static final int PINS = 5;
  private static final int APART = 2;
  private static final int HELD = 11;
  private static final int ALL_HELD = (PINS - 1) * APART;
  private static final int KILL = 5;
  private static final int SETTLING = 2;
  private static final List<Integer> RESCANS = List.of(4, 8, HELD);
  private static final List<String> TABLES =
      List.of("item_stock", "seller_revenue", "seller_hourly", "top_sellers", "fraud_score");
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long LEVEL_PERCENT = 110;

  private final Duration unit;
  private final AtomicInteger rescans = new AtomicInteger();
  private final AtomicInteger scansStarted = new AtomicInteger();
  private volatile boolean streamed;
  private volatile long startMillis;

  Pins(Duration held) {
    unit = held.dividedBy(HELD);
  }

  Duration length() {
    return unit.multipliedBy(ALL_HELD + HELD + SETTLING);
  }

  @Override
  public void inflict(Stage stage) throws Exception {
    startMillis = System.currentTimeMillis();
    List<Gateway> gateways = stage.job().gateways();
    List<Callable<Boolean>> tasks = new ArrayList<>();
    IntStream.range(0, PINS).forEach(pin -> tasks.add(() -> hold(gateways, pin * APART)));
    tasks.add(() -> stream(gateways.getFirst()));
    tasks.add(() -> {
      Stage.sleepUntil(at(KILL));
      stage.killAndRestart();
      return true;
    });
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> task : threads.invokeAll(tasks)) {
        task.get();
      }
    }
  }

  List<Target> judge(Timeline timeline) {
    Timeline early = timeline.between(at(ALL_HELD), at(ALL_HELD + 1.5));
    Timeline late = timeline.between(at(ALL_HELD + 1.5), at(HELD));
    int lastRelease = ALL_HELD + HELD;
    return List.of(
        Target.atLeast(
            "identical rescans", rescans.get(), (long) PINS * RESCANS.size(), "of all tables"),
        new Target(
            "one slow statement", streamed, streamed ? "gave its epoch's rows" : "did not end"),
        Target.atMost(
            "disk with only the oldest pin",
            amplification(timeline.between(at(0), at(APART))),
            3,
            "times live"),
        Target.atMost(
            "disk with only the last pin",
            amplification(timeline.between(at(lastRelease - 1), at(lastRelease))),
            3,
            "times live"),
        Target.atMost(
            "disk levels off with all pins",
            100 * amplification(late) / amplification(early),
            LEVEL_PERCENT,
            "% of what it was"),
        Target.atMost(
            "disk after release",
            amplification(timeline.after(at(lastRelease + SETTLING - 0.5))),
            2,
            "times live"));
  }

  private static double amplification(Timeline span) {
    return span.max(p -> 100 * p.stored().diskBytes() / Math.max(1, p.stored().liveBytes())) / 100;
  }

  private boolean hold(List<Gateway> gateways, int from) throws SQLException, InterruptedException {
    Stage.sleepUntil(at(from));
    long epoch = Long.parseLong(ask(gateways.getFirst(), "SELECT pin_epoch()"));
    Stage.announce("Pinned epoch " + epoch);
    List<Fingerprint> first = scan(gateways, epoch);
    for (int age : RESCANS) {
      Stage.sleepUntil(at(from + age));
      List<Fingerprint> again = scan(gateways, epoch);
      if (!again.equals(first)) {
        throw new IllegalStateException(
            "epoch %d gave %s, and later %s".formatted(epoch, first, again));
      }
      rescans.incrementAndGet();
    }
    ask(gateways.getFirst(), "SELECT release_epoch(" + epoch + ")");
    Stage.announce("Released epoch " + epoch);
    return true;
  }

  /** Tries another gateway after the failures that a client is told to retry. */
  private List<Fingerprint> scan(List<Gateway> gateways, long epoch)
      throws SQLException, InterruptedException {
    while (true) {
      Gateway gateway = gateways.get(scansStarted.getAndIncrement() % gateways.size());
      try (Connection connection = gateway.connect(PATIENCE)) {
        readAt(connection, epoch);
        List<Fingerprint> tables = new ArrayList<>();
        for (String table : TABLES) {
          tables.add(Fingerprint.of(connection, table));
        }
        return tables;
      } catch (SQLException e) {
        if (!String.valueOf(e.getSQLState()).matches("08...|53000|57P03")) {
          throw e;
        }
        Stage.announce("Scanning epoch %d again after %s".formatted(epoch, e.getSQLState()));
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  /** The epoch is pinned only until the statement has begun, which must then hold it by itself. */
  private boolean stream(Gateway gateway) throws SQLException, InterruptedException {
    Stage.sleepUntil(at(APART + 0.5));
    long epoch = Long.parseLong(ask(gateway, "SELECT pin_epoch()"));
    try (Connection connection = gateway.connect(PATIENCE)) {
      readAt(connection, epoch);
      Fingerprint expected = Fingerprint.of(connection, TABLES.getFirst());
      CopyOut copy = Fingerprint.startCopy(connection, TABLES.getFirst());
      ask(gateway, "SELECT release_epoch(" + epoch + ")");
      long fromMillis = System.currentTimeMillis();
      Fingerprint got =
          Fingerprint.of(
              copy,
              row -> Stage.sleepUntil(fromMillis + unit.toMillis() * HELD * row / expected.rows()));
      if (!got.equals(expected)) {
        throw new IllegalStateException(
            "the slow statement gave %s, not %s".formatted(got, expected));
      }
    }
    streamed = true;
    return true;
  }

  private static void readAt(Connection connection, long epoch) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET read_epoch = " + epoch);
    }
  }

  private static String ask(Gateway gateway, String sql) throws SQLException {
    try (Connection connection = gateway.connect(PATIENCE);
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getString(1);
    }
  }

  private long at(double units) {
    return startMillis + (long) (units * unit.toMillis());
  }
}
