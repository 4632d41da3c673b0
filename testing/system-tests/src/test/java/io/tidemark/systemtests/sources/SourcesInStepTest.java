package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No read shows one source of a view far ahead of another, whatever times their records carry. */
@Timeout(120)
class SourcesInStepTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final String REFUSED = "error 57P03";
  private static final int ITEMS = 30;
  private static final int PARTITIONS = 3;

  /** A sale is sent this many steps after its delivery, which is longer than a cut takes. */
  private static final int STEPS_TO_SALE = 7;

  private static final Duration STEP = Duration.ofMillis(100);

  /** By this much, sources that keep up may differ. */
  private static final Duration TOLERATED = Duration.ofSeconds(2);

  private static KafkaCluster rig;

  /** What is wrong with the times of the records. */
  enum Times {
    /** The clock of the deliveries' producer is fast, which would put them last. */
    FAST_CLOCK,
    /** Each batch of deliveries begins with a large record from the future. */
    STRAY_RECORDS,
    /** A third of the batches of deliveries are a day late. */
    LATE_BATCHES,
    /** Both topics get hours of history within seconds. */
    HISTORY;

    long ofSale(int step) {
      return System.currentTimeMillis() - (this == HISTORY ? (48 - step) * HOUR : 0);
    }

    long ofDelivery(int step, int record, boolean isUnlucky) {
      return ofSale(step)
          + switch (this) {
            case FAST_CLOCK -> 60_000;
            case STRAY_RECORDS -> record == 0 ? HOUR : 0;
            case LATE_BATCHES -> isUnlucky ? -24 * HOUR : 0;
            case HISTORY -> 0;
          };
    }
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    rig =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1)));
  }

  @AfterAll
  static void stop() throws SQLException {
    rig.close();
  }

  @ParameterizedTest
  @EnumSource
  void aBacklogIsReadInStepAndNoReadIsRefused(Times times) throws Exception {
    String shop = open(times.name().toLowerCase(Locale.ROOT));
    rig.run("ALTER SOURCE %s_in PAUSE; ALTER SOURCE %1$s_out PAUSE".formatted(shop));
    trade(shop, times);
    Thread.sleep(TOLERATED);
    rig.run("ALTER SOURCE %s_in RESUME; ALTER SOURCE %1$s_out RESUME".formatted(shop));

    assertThat(readUntilSoldOut(shop))
        .doesNotContain(REFUSED)
        .allMatch(row -> row.startsWith("0/"));
  }

  @Test
  void noAnswerIsSkewedAfterAnOutageThatNobodyWatched() throws Exception {
    String shop = open("outage");
    rig.cluster.killAll();
    trade(shop, Times.FAST_CLOCK);
    rig.restart();

    assertThat(readUntilSoldOut(shop)).allMatch(row -> row.startsWith("0/") || row.equals(REFUSED));
  }

  @Test
  void salesDoNotRunAheadOfDeliveriesThatWaitForABurst() throws Exception {
    String shop = open("held");
    rig.run(
        """
        CREATE TABLE branches (id int PRIMARY KEY, item int);
        INSERT INTO branches SELECT i, -2 FROM generate_series(1, 50000) AS i\
        """);
    rig.run(
        """
        CREATE MATERIALIZED VIEW bursting WITH (priority = 'critical') AS
        SELECT b.id % 10 AS region, sum(length(md5(d.at || '/' || b.id))) AS n
        FROM held_in d JOIN branches b USING (item) GROUP BY 1\
        """);
    for (int i = 0; i < 200; i++) {
      long millis = Times.HISTORY.ofSale(0) - 1000L * i;
      var _ = rig.producer.send(new ProducerRecord<>("held_in", 0, millis, null, item(-2)));
    }
    rig.await("SELECT state FROM tidemark.relations WHERE name = 'bursting'", "behind");
    try (var trader = Executors.newSingleThreadExecutor()) {
      Future<?> trading =
          trader.submit(() -> {
            trade(shop, Times.HISTORY);
            return true;
          });
      int tolerated = (int) TOLERATED.dividedBy(STEP) - STEPS_TO_SALE;
      assertThat(readUntilSoldOut(shop))
          .allMatch(
              row -> row.equals(REFUSED) || Integer.parseInt(row.split("/", -1)[0]) <= tolerated);
      trading.get();
    }
    rig.run("DROP TABLE branches CASCADE");
  }

  @Test
  void aStoppedSourceFailsItsViewsAndNothingElse() throws Exception {
    String shop = open("halt");
    rig.run("ALTER SOURCE halt_out SET (on_error = 'stop')");
    rig.run(
        """
        CREATE INDEX ON halt (n);
        CREATE MATERIALIZED VIEW halt_items AS SELECT count(*) FROM halt;
        CREATE MATERIALIZED VIEW halt_delivered AS SELECT count(*) FROM halt_in;
        CREATE MATERIALIZED VIEW halt_moves WITH (skew = 'allow') AS
          SELECT item FROM halt_in UNION ALL SELECT item FROM halt_out;
        CREATE MATERIALIZED VIEW halt_moved AS SELECT count(*) FROM halt_moves\
        """);
    send("halt_out", "{\"item\":\"one\"}");
    rig.await("SELECT state FROM tidemark.sources WHERE name = 'halt_out'", "stopped");
    rig.await(
        "SELECT staleness > interval '3 s' FROM tidemark.relations WHERE name = 'halt_out'", "t");
    for (String view : List.of("halt_items", "halt_moved")) {
      assertThatThrownBy(() -> rig.run("TABLE " + view))
          .hasFieldOrPropertyWithValue("SQLState", "57P03")
          .hasMessageContaining("ALTER SOURCE public.halt_out PAUSE");
    }
    rig.run("ALTER SOURCE public.halt_out PAUSE");
    assertThat(rig.query("TABLE halt_items")).isEqualTo("0");
    send("halt_in", item(1));
    rig.await("TABLE halt_delivered", "1");

    for (String read :
        List.of(
            "TABLE halt",
            "SELECT n FROM halt WHERE item = 1",
            "SELECT item FROM halt WHERE n = 1",
            "TABLE halt_items",
            "BEGIN; SELECT 1; TABLE halt")) {
      assertThatThrownBy(() -> rig.run(read))
          .as(read)
          .hasFieldOrPropertyWithValue("SQLState", "57P03")
          .hasMessageContaining(
              "source \"halt_out\" has stopped, and is behind source \"halt_in\"");
      rig.run("ROLLBACK");
    }
    assertThat(
            rig.query(
                "SELECT name FROM tidemark.relations WHERE state = 'failing' AND kind <> 'index'"))
        .isEqualTo("halt,halt_items");
    assertThat(rig.query("TABLE halt_moved")).isEqualTo("1");
    String pin = rig.query("SELECT pin_epoch()");
    assertThat(rig.query("SELECT release_epoch(%s)".formatted(pin))).isEqualTo("t");

    rig.run("ALTER MATERIALIZED VIEW halt SET (skew = 'allow')");
    assertThat(rig.query("TABLE halt_items")).isEqualTo("1");
    rig.run("ALTER MATERIALIZED VIEW halt RESET (skew)");
    assertThat(rig.query("TABLE halt_items")).isEqualTo(REFUSED);

    rig.run("ALTER SOURCE halt_out RESUME WITH (reject = '0:0')");
    rig.await("SELECT state FROM tidemark.relations WHERE name = '%s'".formatted(shop), "live");
  }

  @Test
  void aReadWaitsForTheSourceThatIsBehind() throws Exception {
    String shop = open("late");
    rig.run("ALTER SOURCE late_in PAUSE");
    trade(shop, Times.HISTORY);
    rig.run("ALTER MATERIALIZED VIEW late SET (skew = 'allow')");
    rig.await("SELECT count(*) FROM late WHERE n < 0", Integer.toString(ITEMS));
    rig.run("ALTER MATERIALIZED VIEW late RESET (skew)");
    Thread.sleep(TOLERATED);
    assertThat(stockOf(shop)).isEqualTo(REFUSED);
    rig.run("ALTER SOURCE late_in RESUME");

    assertThat(stockOf(shop)).isEqualTo("0/" + ITEMS);
  }

  @Test
  void aStatementThatJoinsSourcesIsRefusedWhileTheyAreApart() throws Exception {
    open("joined");
    rig.run(
        """
        DROP MATERIALIZED VIEW joined;
        CREATE MATERIALIZED VIEW delivered AS SELECT 1 AS id, count(*) AS n FROM joined_in;
        CREATE MATERIALIZED VIEW sold AS SELECT 1 AS id, count(*) AS n FROM joined_out;
        CREATE VIEW left_over AS SELECT d.n - s.n AS n FROM delivered d JOIN sold s USING (id);
        CREATE TABLE noted (n bigint)\
        """);
    rig.run("ALTER SOURCE joined_out PAUSE");
    send("joined_out", item(1));
    rig.await(
        "SELECT staleness > '%d s' FROM tidemark.relations WHERE name = 'sold'"
            .formatted(TOLERATED.plusSeconds(1).toSeconds()),
        "t");
    assertThat(rig.query("TABLE left_over")).isEqualTo("0");

    send("joined_in", item(1));
    rig.await("SELECT n FROM delivered", "1");
    for (String statement :
        List.of(
            "TABLE left_over",
            "SELECT d.n, s.n FROM delivered d, sold s WHERE d.id = 1 AND s.id = 1",
            "INSERT INTO noted TABLE left_over",
            "CREATE TABLE copied AS TABLE left_over",
            "BEGIN; DECLARE c CURSOR FOR TABLE left_over; FETCH c")) {
      assertThatThrownBy(() -> rig.run(statement))
          .as(statement)
          .hasFieldOrPropertyWithValue("SQLState", "57P03")
          .hasMessageContainingAll("source \"joined_out\" is paused", "SET skew = 'allow'");
      rig.run("ROLLBACK");
    }
    rig.run("SET skew = 'allow'");
    assertThat(rig.query("TABLE left_over")).isEqualTo("1");
    rig.run("RESET skew");
    rig.run("SET read_epoch = " + rig.query("SELECT pin_epoch()"));
    assertThat(rig.query("TABLE left_over")).isEqualTo("1");
    rig.run("RESET read_epoch");

    rig.run("ALTER SOURCE joined_out RESUME");
    assertThat(rig.query("TABLE left_over")).isEqualTo("0");
  }

  /** Makes a view of stock over costly deliveries and cheap sales. */
  private static String open(String shop) throws SQLException {
    for (String topic : List.of(shop + "_in", shop + "_out")) {
      rig.kafka.createTopic(topic, topic.endsWith("_in") ? PARTITIONS : 1);
      rig.createSource(
          topic, "item int, at timestamptz", rig.kafka.address(), ", timestamp_column = 'at'");
    }
    rig.run(
        """
        CREATE MATERIALIZED VIEW %s WITH (priority = 'critical') AS SELECT item, sum(n) AS n FROM (
          SELECT item, length(md5(repeat(at::text, 300))) - 31 AS n FROM %1$s_in
          UNION ALL SELECT item, -1 FROM %1$s_out) AS moves GROUP BY item\
        """
            .formatted(shop));
    return shop;
  }

  /** Delivers each item among many others, and sells it some steps later. */
  private static void trade(String shop, Times times)
      throws InterruptedException, ExecutionException {
    Random random = new Random(1);
    for (int step = 0; step < ITEMS + STEPS_TO_SALE; step++) {
      for (int partition = 0; step < ITEMS && partition < PARTITIONS; partition++) {
        boolean isUnlucky = random.nextInt(3) == 0;
        for (int record = 0; record < 500; record++) {
          String value =
              item(record == 1 && partition == step % PARTITIONS ? step : -1)
                  + " ".repeat(record == 0 ? 40_000 : 0);
          long millis = times.ofDelivery(step, record, isUnlucky);
          var _ =
              rig.producer.send(new ProducerRecord<>(shop + "_in", partition, millis, null, value));
        }
      }
      rig.producer.flush();
      if (step >= STEPS_TO_SALE) {
        String sale = item(step - STEPS_TO_SALE);
        rig.producer
            .send(new ProducerRecord<>(shop + "_out", 0, times.ofSale(step), null, sale))
            .get();
      }
      Thread.sleep(STEP);
    }
  }

  private static List<String> readUntilSoldOut(String shop) {
    List<String> answers = new ArrayList<>();
    eventually()
        .pollInterval(Duration.ofMillis(20))
        .until(() -> {
          answers.add(stockOf(shop));
          return answers.getLast().equals("0/" + ITEMS);
        });
    return answers;
  }

  /** Returns how many items were sold before their delivery, and how many after it. */
  private static String stockOf(String shop) {
    return rig.query(
        "SELECT count(*) FILTER (WHERE n < 0) || '/' || count(*) FILTER (WHERE n = 0) FROM "
            + shop);
  }

  private static void send(String topic, String value) throws Exception {
    rig.producer.send(new ProducerRecord<>(topic, 0, null, value)).get();
  }

  private static String item(int item) {
    return "{\"item\":%d}".formatted(item);
  }
}
