package io.tidemark.systemtests.workloads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Upserts, expiry, skipped rows and large or many views, on real nodes with small heaps. */
@Timeout(300)
class PipelinesTest {
  private static KafkaBroker kafka;
  private static KafkaProducer<String, String> producer;
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer());
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    producer.close();
    kafka.close();
  }

  @Test
  void anUpsertSourceNeedsNoHistoryAndAnyOtherSaysThatItIsGone() throws Exception {
    kafka.createTopic("prices", 1);
    run(
        source(
            "prices",
            "sku text PRIMARY KEY, price int",
            ", envelope = 'upsert', on_error = 'reject'"));
    run(
        source("prices", "price int", ", on_error = 'reject'")
            .replace("SOURCE prices", "SOURCE price_log"));
    run(
        source(
                "prices",
                "sku text PRIMARY KEY, price int",
                ", envelope = 'upsert', on_error = 'reject'")
            .replace("SOURCE prices", "SOURCE unread"));
    run("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM price_log");
    send("prices", "a", "{\"price\": 1}");
    send("prices", "{\"sku\": \"b\"}", "{\"price\": 2}");
    send("prices", "c", "{\"sku\": \"c\", \"price\": 3}");
    send("prices", "\"a\"", "{\"price\": 4}");
    send("prices", "b", "{\"price\": \"dear\"}");
    long last = send("prices", "c", null);
    run("SELECT wait_for_offset('price_log', 0, %d)".formatted(last));
    assertThat(run("SELECT next_offset FROM tidemark.source_offsets WHERE source = 'prices'"))
        .containsExactly("0");
    run("CREATE MATERIALIZED VIEW skus AS SELECT count(*) FROM prices");
    for (String query : List.of("TABLE skus", "SELECT * FROM prices WHERE sku = 'b'")) {
      assertThatThrownBy(() -> run(query)).hasMessageContainingAll("was rejected", "offset 4");
    }
    last = send("prices", "b", "{\"price\": 2}");
    for (String source : List.of("prices", "price_log")) {
      run("SELECT wait_for_offset('%s', 0, %d)".formatted(source, last));
    }
    assertThat(run("SELECT * FROM skus")).containsExactly("2");
    assertThat(run("SELECT * FROM prices ORDER BY sku")).containsExactly("a|4", "b|2");
    assertThat(run("SELECT event_offset FROM tidemark.rejected_events WHERE source = 'prices'"))
        .containsExactly("4");

    kafka.expire("prices", last + 1);
    cluster.killAll();
    cluster.restart();
    run("CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM prices");
    run("CREATE INDEX ON prices (price)");
    assertThatThrownBy(() -> run("CREATE MATERIALIZED VIEW recent AS SELECT * FROM price_log"))
        .hasMessageContaining("history");
    assertThatThrownBy(() -> run("CREATE MATERIALIZED VIEW late AS SELECT * FROM unread"))
        .hasMessageContaining("history");
    run("CREATE MATERIALIZED VIEW late WITH (history = 'available') AS SELECT * FROM unread");
    run("CREATE MATERIALIZED VIEW recent WITH (history = 'available') AS SELECT * FROM price_log");
    long added = send("prices", "b", "{\"price\": 6}");
    for (String source : List.of("prices", "price_log", "unread")) {
      run("SELECT wait_for_offset('%s', 0, %d)".formatted(source, added));
    }
    assertThat(run("SELECT * FROM total")).containsExactly("10");
    assertThat(run("SELECT sku FROM prices WHERE price = 6")).containsExactly("b");
    assertThat(run("SELECT price FROM prices WHERE sku = 'a'")).containsExactly("4");
    assertThat(run("SELECT * FROM recent")).containsExactly("6");
    assertThat(run("SELECT * FROM late")).containsExactly("b|6");
  }

  @Test
  void aViewEqualsItsQueryAtEachEpochsTimeThroughAnOutage() throws Exception {
    String query =
        "SELECT id % 7 AS k, count(*) FROM %s WHERE ts BETWEEN now() - INTERVAL '3 s' AND now() GROUP BY 1";
    kafka.createTopic("ticks", 1);
    run(source("ticks", "id bigint, ts timestamptz", ""));
    Instant start = Instant.now();
    for (int id = 0; id < 6000; id++) {
      var _ =
          producer.send(
              new ProducerRecord<>(
                  "ticks",
                  "{\"id\": %d, \"ts\": \"%s\"}".formatted(id, start.plusMillis(50L * id))));
    }
    producer.flush();
    run("CREATE MATERIALIZED VIEW all_ticks AS SELECT * FROM ticks");
    run("CREATE MATERIALIZED VIEW appended AS " + query.replace("%s", "ticks"));
    run("CREATE MATERIALIZED VIEW loaded AS " + query.replace("%s", "all_ticks"));
    for (int round = 0; round < 2; round++) {
      for (int check = 0; check < 20; check++) {
        assertThat(
                run(
                    "SELECT count(*), min(copies) FROM (SELECT count(*) AS copies FROM (SELECT * FROM appended UNION ALL SELECT * FROM loaded UNION ALL %s) r GROUP BY k, count) g"
                        .formatted(query.replace("%s", "all_ticks"))))
            .containsExactly("7|3");
        Thread.sleep(100);
      }
      if (round == 0) {
        cluster.killAll();
        cluster.restart();
      }
    }
  }

  @Test
  void skippedRowsAreListedWhileTheyAndTheirViewExist() throws SQLException {
    run("CREATE TABLE parts (n int)");
    run("INSERT INTO parts VALUES (0), (5)");
    run(
        "CREATE MATERIALIZED VIEW shares WITH (on_error = 'skip') AS SELECT sum(10 / n) FROM parts");
    assertThat(run("SELECT * FROM shares")).containsExactly("2");
    assertThat(run("SELECT * FROM tidemark.skipped_rows"))
        .containsExactly("shares|22012|division by zero|(0)");
    run("DROP MATERIALIZED VIEW shares");
    assertThat(run("SELECT * FROM tidemark.skipped_rows")).isEmpty();
  }

  @Test
  void aTableOfManyMegabytesIsLoadedOverSeveralEpochs() throws SQLException {
    run("CREATE TABLE wide (id bigint PRIMARY KEY, note text)");
    for (int part = 0; part < 10; part++) {
      run(
          "INSERT INTO wide SELECT %d + i, repeat('x', 400) FROM generate_series(1, 10000) i"
              .formatted(10_000 * part));
    }
    run("CREATE MATERIALIZED VIEW copied AS SELECT id + 1 AS next, note FROM wide");
    assertThat(run("SELECT count(*), count(DISTINCT next) FROM copied"))
        .containsExactly("100000|100000");
  }

  @Test
  void manySmallViewsFitASmallHeap() throws SQLException {
    run("CREATE TABLE tiny (a int, b int)");
    for (int i = 0; i < 60; i++) {
      run(
          """
          CREATE MATERIALIZED VIEW tiny%d AS SELECT a, (SELECT max(b) FROM tiny y WHERE y.a < x.a) FROM tiny x
          WHERE b IN (SELECT a FROM tiny) AND NOT EXISTS (SELECT 1 FROM tiny z WHERE z.a = x.b + 200)
          """
              .formatted(i));
    }
    run("INSERT INTO tiny SELECT i, i FROM generate_series(1, 100) i");
    assertThat(run("SELECT count(*), sum(max) FROM tiny59")).containsExactly("100|4950");
    run("DROP TABLE tiny CASCADE");
  }

  private static String source(String topic, String columns, String options) {
    return "CREATE SOURCE %s (%s) WITH (connector = 'kafka', brokers = '%s', topic = '%1$s', format = 'json'%s)"
        .formatted(topic, columns, kafka.address(), options);
  }

  /** Returns the record's offset. */
  private static long send(String topic, String key, String value) throws Exception {
    return producer.send(new ProducerRecord<>(topic, key, value)).get().offset();
  }

  private static List<String> run(String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      for (ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
          result != null && result.next(); ) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
        rows.add(String.join("|", values));
      }
    }
    return rows;
  }
}
