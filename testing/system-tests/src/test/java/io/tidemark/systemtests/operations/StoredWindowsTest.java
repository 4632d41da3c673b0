package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens what releases from 0.5.0 on have stored of window functions and as-of joins over events
 * with watermarks, after they have freed state: as a folder, and as both kinds of backup. The
 * topics lose their history, so the views can go on only from what was stored.
 */
@Timeout(600)
class StoredWindowsTest {
  private static final Path STORED = StoredArchives.HOME.resolve("windows");
  private static final int STORED_ORDERS = 2400;
  private static final int ALL_ORDERS = 3600;

  /**
   * Ten orders a second, out of order by up to 3 s, with ties, a few late ones, a busy buyer and
   * some that are quiet for minutes. No time is that of a watermark of whole seconds.
   */
  private static final String ORDERS =
      """
      SELECT n::bigint AS id, n %% 97 = 0 AS late, 'c' || n / 7 %% 3 AS country,
        CASE WHEN n %% 50 = 7 THEN 100 + n / 50 %% 30 WHEN n %% 3 = 0 THEN 0 ELSE n %% 23 END AS buyer,
        CASE WHEN n %% 5 = 0 THEN 'paid' ELSE 'placed' END AS kind,
        CASE WHEN n %% 31 > 0 THEN (n * 37 %% 1009 / 4.0)::numeric(8, 2) END AS price,
        TIMESTAMPTZ '2024-01-01 00:00+00' + INTERVAL '100 milliseconds' * CASE
          WHEN n %% 97 = 0 THEN n - 600.5 WHEN n %% 600 IN (599, 0) THEN (n + 1) / 600 * 600
          ELSE (n - n * 7 %% 30) / 3 * 3 - 0.5 END AS ts
      FROM generate_series(%d, %d) AS n
      """;

  /** A rate for every 20 orders. They trail by 8 s, so later ones revise stored matches. */
  private static final String RATES =
      """
      SELECT 'c' || n %% 3 AS country, (1 + n * 13 %% 29 / 100.0)::numeric(12, 6) AS rate,
        TIMESTAMPTZ '2024-01-01 00:00+00' + INTERVAL '1 second' * (2 * n - 8) AS ts
      FROM generate_series(%d / 20 + 1, %d / 20) AS n
      """;

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(STORED);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void clusterAndBackupsOpenWholeAndGoOn(Path archive) throws Exception {
    try (LocalCluster cluster = StoredArchives.start(archive, dir);
        KafkaBroker kafka = StoredArchives.startKafka(dir)) {
      // Later releases stop if one outage takes both a partition's leader and the last record read.
      int kept = StoredArchives.releaseOf(archive).equals("0.5.0") ? 0 : 1;
      kafka.expire("orders", STORED_ORDERS / 2 - kept);
      kafka.expire("rates", STORED_ORDERS / 20 - kept);
      send(cluster, kafka, STORED_ORDERS + 1, ALL_ORDERS);
      checkAndGoOn(cluster, kafka);
      new StoredScript(cluster, kafka, dir)
          .run(
              """
              sql ALTER SOURCE echo SET (brokers = '$BROKERS')
              sql ALTER SOURCE echo RESUME
              sql ALTER SINK ledger SET (brokers = '$BROKERS')
              sql ALTER SINK ledger RESUME
              await SELECT (SELECT count(*) FROM sent) >= count(*) FROM closed_steps
              = t
              same sent SELECT id, before, total FROM closed_steps
              """);
      cluster.down();
      try (LocalCluster restored = StoredArchives.restore(dir)) {
        checkAndGoOn(restored, kafka);
      }
      try (LocalCluster restored = StoredArchives.restorePoint(dir)) {
        checkAndGoOn(restored, kafka);
      }
    }
  }

  private void checkAndGoOn(LocalCluster cluster, KafkaBroker kafka) throws Exception {
    new StoredScript(cluster, kafka, dir).run("query TABLE tidemark.marks");
    checkViews(cluster, STORED_ORDERS);
    new StoredScript(cluster, kafka, dir)
        .run(
            """
            sql ALTER SOURCE rates SET (brokers = '$BROKERS')
            sql ALTER SOURCE orders SET (brokers = '$BROKERS')
            sql ALTER SOURCE rates RESUME
            sql ALTER SOURCE orders RESUME
            """);
    checkViews(cluster, ALL_ORDERS);
    try (Connection analyst = connect(cluster, "analyst");
        Connection operator = connect(cluster, "operator")) {
      for (String granted : List.of("TABLE hops", "TABLE dollars")) {
        assertThat(Rows.of(analyst, granted)).isEqualTo(Rows.of(operator, granted));
      }
      assertThatThrownBy(() -> Sql.run(analyst, "TABLE bursts"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42501"));
      String indexed = "SELECT id FROM time_frames WHERE placed %s = 5";
      assertThat(Rows.of(operator, indexed.formatted("")))
          .isNotEmpty()
          .isEqualTo(Rows.of(operator, indexed.formatted("/ 1.0")));
    }
  }

  private static Connection connect(LocalCluster cluster, String user) throws SQLException {
    return DriverManager.getConnection(
        cluster.jdbcUrl(1).replace("user=tidemark", "password=stored&user=" + user));
  }

  /** Waits for so many orders, and compares each view with its query over events made anew. */
  private void checkViews(LocalCluster cluster, int orders) throws Exception {
    String watermark =
        "TIMESTAMPTZ '2024-01-01 00:00+00' + INTERVAL '%d seconds'".formatted(orders / 10 - 10);
    new StoredScript(cluster, null, dir)
        .run(
            """
            await SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source IN ('orders', 'rates')
            = %d
            await SELECT watermark = %s FROM tidemark.sources WHERE name = 'orders'
            = t
            """
                .formatted(orders + orders / 20, watermark));
    try (Connection sql = cluster.connect(0)) {
      for (var view : views().entrySet()) {
        String name = view.getKey();
        String query =
            "WITH orders AS (SELECT * FROM (%s) AS e WHERE %b OR NOT late), rates AS (%s) SELECT * FROM (%s) AS q WHERE %s"
                .formatted(
                    ORDERS.formatted(1, orders),
                    name.startsWith("all_"),
                    RATES.formatted(1, orders),
                    view.getValue(),
                    name.startsWith("closed_") ? "closes <= " + watermark : "true");
        List<String> expected = Rows.of(sql, query);
        StoredScript.await(sql, "SELECT count(*) > 0 FROM " + name, List.of("t"));
        assertThat(Rows.of(sql, "TABLE " + name)).as(name).isEqualTo(expected);
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = ".+")
  void store() throws Exception {
    Files.writeString(dir.resolve("views.txt"), resource("windows.views"));
    try (KafkaBroker kafka = StoredArchives.startKafka(dir);
        LocalCluster cluster = StoredArchives.startToStore(dir)) {
      StoredScript script = new StoredScript(cluster, kafka, dir);
      kafka.createTopic("orders", 2);
      script.run(
          """
          topic rates
          sql CREATE SOURCE orders (id bigint, country text, buyer int, kind text, price numeric(8, 2), ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '10 seconds') WITH (connector = 'kafka', brokers = '$BROKERS', format = 'json', topic = 'orders', idle_after = '1 hour')
          sql CREATE SOURCE rates (country text, rate numeric(12, 6), ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '10 seconds') WITH (connector = 'kafka', brokers = '$BROKERS', format = 'json', topic = 'rates', idle_after = '1 hour')
          """);
      for (var view : views().entrySet()) {
        String form =
            view.getKey().startsWith("all_")
                ? "%s AS %s"
                : view.getKey().startsWith("closed_")
                    ? "%s AS %s EMIT ON WINDOW CLOSE"
                    : "%s WITH (late_events = 'skip') AS %s";
        script.run(
            "sql CREATE MATERIALIZED VIEW " + form.formatted(view.getKey(), view.getValue()));
      }
      for (int sent = 600; sent <= STORED_ORDERS; sent += 600) {
        if (sent == STORED_ORDERS) {
          script.run(resource("windows.history").replace("$DIR", dir.toString()));
        }
        send(cluster, kafka, sent - 599, sent);
        checkViews(cluster, sent);
      }
      script.run(
          """
          sql ALTER SOURCE orders PAUSE
          sql ALTER SOURCE rates PAUSE
          sql CREATE TABLE mark (epoch bigint)
          sql INSERT INTO mark SELECT current_epoch()
          await SELECT count(*) FROM tidemark.backups, mark WHERE newest_epoch >= mark.epoch
          = 1
          backup
          sql ALTER BACKUP b PAUSE
          """);
      cluster.killAll();
    }
    StoredArchives.pack(
        dir,
        STORED.resolve(System.getProperty("store") + ".tar.gz"),
        "views.txt",
        "kafka/logs",
        "continuous");
  }

  private static void send(LocalCluster cluster, KafkaBroker kafka, int from, int to)
      throws SQLException {
    try (Connection sql = cluster.connect(0);
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address()),
                new StringSerializer(),
                new StringSerializer())) {
      // The first column has the rows sorted in the order of their events.
      String orders =
          "SELECT 10000 + id, id %% 2, jsonb_build_object('id', id, 'country', country, 'buyer', buyer, 'kind', kind, 'price', price, 'ts', ts) FROM (%s) AS e"
              .formatted(ORDERS.formatted(from, to));
      String rates =
          "SELECT ts, 0, jsonb_build_object('country', country, 'rate', rate, 'ts', ts) FROM (%s) AS e"
              .formatted(RATES.formatted(from, to));
      for (var topic : Map.of("orders", orders, "rates", rates).entrySet()) {
        for (String row : Rows.of(sql, topic.getValue())) {
          String[] parts = row.split("\\|", 3);
          var _ =
              producer.send(
                  new ProducerRecord<>(topic.getKey(), Integer.valueOf(parts[1]), null, parts[2]));
        }
      }
    }
  }

  private Map<String, String> views() throws IOException {
    return StoredArchives.views(dir);
  }
}
