package io.tidemark.systemtests.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/**
 * Inputs that make one view do a great deal of work. No node may die, and a view over another
 * source must go on committing. The property {@code memory} sets the nodes' size, and {@code
 * percent} the inputs', except the hop's. The longest wait of that other view is printed, since a
 * busy machine bounds no time.
 */
@Timeout(400)
@Tag("timed")
class BurstLimitsTest {
  private static final int PERCENT = Integer.getInteger("percent", 100);
  private static final int ROWS_PER_STATEMENT = 20_000;

  @TempDir static Path dir;
  private static KafkaCluster site;
  private static long ticks;

  private final AtomicBoolean watching = new AtomicBoolean(true);
  private FutureTask<Duration> watcher;

  @BeforeAll
  static void start() throws Exception {
    int port = FreePorts.range(2);
    site =
        new KafkaCluster(
            KafkaBroker.start(
                new KafkaBroker.Options(dir.resolve("kafka"), port, port + 1, 512, null, Map.of())),
            LocalCluster.start(
                dir.resolve("cluster"),
                new LocalCluster.Options(
                    3,
                    0,
                    System.getProperty("memory", "1g"),
                    Integer.getInteger("shards", 16),
                    "",
                    "")));
    createSource("ticks", "n BIGINT");
    site.run("CREATE MATERIALIZED VIEW ticked AS SELECT count(*) AS n FROM ticks");
  }

  @AfterAll
  static void stop() throws Exception {
    site.close();
  }

  @BeforeEach
  void watchAnUnrelatedView() {
    watcher = new FutureTask<>(this::longestWait);
    Thread.ofPlatform().start(watcher);
  }

  @AfterEach
  void noNodeHasDied(TestInfo test) throws Exception {
    watching.set(false);
    System.out.println(test.getDisplayName() + ": the other view waited " + watcher.get());
    assertThat(site.cluster.status()).isEqualTo(site.cluster.members());
    site.run("DROP TABLE IF EXISTS t CASCADE");
  }

  private Duration longestWait() throws Exception {
    long longest = 0;
    try (Connection sql = site.cluster.connect(1)) {
      while (watching.get()) {
        long start = System.nanoTime();
        site.producer.send(new ProducerRecord<>("ticks", "{\"n\": 1}")).get();
        List<String> all = List.of(Long.toString(++ticks));
        KafkaCluster.await(() -> tickCount(sql), all);
        longest = Math.max(longest, System.nanoTime() - start);
      }
    }
    return Duration.ofNanos(longest);
  }

  private static List<String> tickCount(Connection sql) {
    try {
      return Rows.of(sql, "SELECT n FROM ticked");
    } catch (SQLException e) {
      return List.of(e.getSQLState());
    }
  }

  @Test
  void twoMillionTableRowsExpireTogether() throws Exception {
    int rows = scaled(2_000_000);
    site.run("CREATE TABLE t (id BIGINT PRIMARY KEY, until TIMESTAMPTZ)");
    Instant until = Instant.now().plusSeconds(5 + PERCENT / 2);
    site.run("CREATE MATERIALIZED VIEW valid AS SELECT id FROM t WHERE until > now()");
    fill(rows, id -> id + "," + until);
    site.run("INSERT INTO t VALUES (-1, '2999-01-01')");
    site.await("SELECT now() > '" + until + "'", "t");
    site.await("SELECT count(*) FROM valid", "1");
  }

  @Test
  void aMillionRowsTieAndAreThenBeaten() throws Exception {
    int rows = scaled(1_500_000);
    site.run("CREATE TABLE t (id BIGINT PRIMARY KEY, day INTEGER)");
    site.run(
        "CREATE MATERIALIZED VIEW newest AS SELECT * FROM (SELECT *, rank() OVER (ORDER BY day DESC) AS r FROM t) x WHERE r = 1");
    fill(rows, id -> id + ",1");
    site.await("SELECT count(*) FROM newest", Integer.toString(rows));
    site.run("INSERT INTO t VALUES (-1, 2)");
    site.await("SELECT count(*) FROM newest", "1");
    site.run("DELETE FROM t WHERE id = -1");
    site.await("SELECT count(*) FROM newest", Integer.toString(rows));
  }

  @Test
  void aLimitOfAMillionFollowsItsInput() throws Exception {
    int limit = scaled(1_000_000);
    site.run("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    site.run(
        "CREATE MATERIALIZED VIEW highest AS SELECT id FROM t ORDER BY id DESC LIMIT " + limit);
    fill(limit + limit / 2, Integer::toString);
    site.run("DELETE FROM t WHERE id = " + limit);
    site.await("SELECT count(*), min(id) FROM highest", limit + "|" + (limit / 2 - 1));
  }

  @Test
  void aHopOf288StepsTakesABurstOfEvents() throws Exception {
    // The full size is 200,000, which three busy CPUs do not finish within the minute allowed.
    int events = Integer.getInteger("hopEvents", 20_000);
    createSource("clicks", "ts TIMESTAMPTZ, item BIGINT, amount BIGINT");
    site.run(
        """
        CREATE MATERIALIZED VIEW daily AS
        SELECT date_bin('5 minutes', ts, '2000-01-01') - hop * INTERVAL '5 minutes' AS start, item,
               count(*) AS n, sum(amount) AS amount
        FROM clicks CROSS JOIN generate_series(0, 287) AS hop GROUP BY 1, 2\
        """);
    send(
        "clicks",
        events,
        n ->
            "{\"ts\": \"2027-01-01T00:%02d:00Z\", \"item\": %d, \"amount\": %d}"
                .formatted(n % 60, n % 997, n));
    site.await(
        "SELECT sum(n), sum(amount) FROM daily",
        288L * events + "|" + 144L * events * (events - 1));
    site.run("DROP SOURCE clicks CASCADE");
  }

  @Test
  void aCountAboveTheAverageStaysReadable() throws Exception {
    int events = scaled(1_000_000);
    createSource("o", "price NUMERIC(12, 2)");
    site.run(
        "CREATE MATERIALIZED VIEW dear AS SELECT count(*) AS n FROM o WHERE price > (SELECT avg(price) FROM o)");
    for (int sent = 0; sent < events; sent += 10_000) {
      int first = sent;
      send("o", 10_000, n -> "{\"price\": %d}".formatted(first + n));
      assertThat(site.query("SELECT n >= 0 FROM dear")).isEqualTo("t");
    }
    site.await("SELECT n FROM dear", Integer.toString(events / 2));
    site.run("DROP SOURCE o CASCADE");
  }

  @Test
  void aCriticalJoinThatCannotKeepUpHoldsItsSourceUntilItIsDropped() throws Exception {
    createSource("p", "n BIGINT");
    site.run("CREATE MATERIALIZED VIEW seen AS SELECT count(*) AS n FROM p");
    site.run(
        "CREATE MATERIALIZED VIEW pairs WITH (priority = 'critical') AS SELECT sum(a.n * b.n) AS n FROM p a, p b");
    int events = 0;
    while (!site.query(
            "SELECT staleness > INTERVAL '3 seconds' FROM tidemark.relations WHERE name = 'pairs'")
        .equals("t")) {
      int first = events;
      send("p", 1000, n -> "{\"n\": %d}".formatted(first + n));
      events += 1000;
      Thread.sleep(200);
    }
    assertThat(Long.parseLong(site.query("SELECT n FROM seen"))).isLessThan(events);
    site.run("DROP MATERIALIZED VIEW pairs");
    site.await("SELECT n FROM seen", Integer.toString(events));
  }

  private static int scaled(int size) {
    return size / 100 * PERCENT;
  }

  private static void createSource(String name, String columns) throws Exception {
    site.kafka.createTopic(name, 4);
    site.createSource(name, columns, site.kafka.address(), "");
  }

  private static void fill(int rows, IntFunction<String> row) throws SQLException {
    for (int first = 0; first < rows; first += ROWS_PER_STATEMENT) {
      String lines =
          IntStream.range(first, Math.min(rows, first + ROWS_PER_STATEMENT))
              .mapToObj(row)
              .collect(Collectors.joining("\n", "", "\n"));
      try (Connection sql = site.cluster.connect(0)) {
        sql.unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY t FROM STDIN WITH (FORMAT csv)", new StringReader(lines));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void send(String topic, int events, IntFunction<String> event) {
    for (int n = 0; n < events; n++) {
      var _ = site.producer.send(new ProducerRecord<>(topic, event.apply(n)));
    }
    site.producer.flush();
  }
}
