package io.tidemark.systemtests.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Views keep their state when their source's columns widen. The source {@code s} is compared with
 * the table {@code wide}, which has the same rows and has always had the wide types.
 */
@Timeout(120)
class WiderColumnsTest {
  private static final String WIDEN =
      """
      ALTER SOURCE s ALTER COLUMN id TYPE bigint, ALTER k TYPE bigint, ALTER q SET DATA TYPE bigint,
        ALTER price TYPE numeric(20, 2), ALTER tag TYPE text
      """;
  private static final long LARGE = 5_000_000_000L;
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM $",
          "SELECT count(*) FROM $",
          "SELECT id, q * 2 + 1 AS odd, upper(tag) FROM $ WHERE q > 1 AND k NOT IN (7, 8)",
          "SELECT k, sum(q), min(q), max(price), avg(q), count(DISTINCT tag) FROM $ GROUP BY k",
          "SELECT tag, price, sum(q * price), count(*) FILTER (WHERE q BETWEEN 2 AND 9) FROM $ GROUP BY 1, 2",
          "SELECT k % 2 AS half, sum(CASE WHEN tag = 'a' THEN q ELSE 0 END) AS a, sum(coalesce(-q, 0)) FROM $ GROUP BY 1",
          "SELECT k, sum(q) FROM $ GROUP BY k ORDER BY 2 DESC, 1 LIMIT 2",
          "SELECT DISTINCT ON (k) k, q, tag FROM $ ORDER BY k, q DESC, tag",
          "SELECT a.id, b.q FROM $ a JOIN $ b ON a.k = b.id",
          "SELECT name, sum(q) FROM $ JOIN names USING (k) GROUP BY name",
          "SELECT id, name FROM $ LEFT JOIN names USING (k)",
          "SELECT id, lag(q) OVER (PARTITION BY k ORDER BY id, q) FROM $",
          "SELECT k, array_agg(q ORDER BY id DESC, q), array_agg(DISTINCT q) AS kinds, string_agg(tag, ',' ORDER BY q, tag) FROM $ GROUP BY k",
          "SELECT k, jsonb_agg(q ORDER BY q), jsonb_object_agg(q, k), json_agg(jsonb_build_object('q', q) ORDER BY q) FROM $ GROUP BY k",
          "SELECT k, array_agg(k) FROM $ GROUP BY k",
          "SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY q), (array_agg(q ORDER BY id, q))[1] FROM $ GROUP BY k",
          """
          SELECT k, coalesce(a, 0) - coalesce(b, 0) AS stock
          FROM (SELECT k, sum(q) AS a FROM $ WHERE tag = 'a' GROUP BY k) x
          FULL JOIN (SELECT k, sum(q) AS b FROM $ WHERE tag <> 'a' GROUP BY k) y USING (k)
          """);

  private static KafkaCluster rig;
  private static int topics;

  private String topic = "";
  private boolean upserts;
  private long end;

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    rig =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL));
    rig.run("CREATE TABLE names (k int PRIMARY KEY, name text)");
    rig.run("INSERT INTO names VALUES (1, 'one'), (2, 'two')");
  }

  @AfterAll
  static void stop() throws SQLException {
    rig.close();
  }

  @AfterEach
  void drop() throws SQLException {
    rig.run("DROP SOURCE s CASCADE; DROP TABLE wide");
  }

  @Test
  void aSinkNeedsNoHistoryToStartWithoutASnapshotOrWhenAnotherColumnWidens() throws Exception {
    createSource(false);
    define("v", "SELECT count(*) FROM $");
    sendSmallValuesAndForgetThem();
    try (SinkTopic sent = new SinkTopic(rig.kafka, "sent", Map.of())) {
      rig.run(
          "CREATE SINK sent FROM s WITH (connector = 'kafka', brokers = '%s', topic = 'sent', format = 'json', envelope = 'append', snapshot = 'false', parallelism = 1)"
              .formatted(rig.kafka.address()));
      rig.run("ALTER SOURCE s ADD COLUMN extra int");
      send(101, 1, 1, "1.00", "a");

      rig.run("ALTER SOURCE s ALTER COLUMN extra TYPE bigint");

      send(102, 1, 1, "1.00", "a");
      KafkaCluster.await(
          () -> sent.read().stream().anyMatch(each -> each.value().contains("102")), true);
      assertThat(sent.readToEnd()).hasSize(2).first().matches(each -> each.value().contains("101"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewsNeedNoHistoryAndTakeLargerValues(boolean withUpserts) throws Exception {
    createSource(withUpserts);
    for (int i = 0; i < QUERIES.size(); i++) {
      define("v" + i, QUERIES.get(i));
    }
    rig.run("CREATE VIEW plain AS SELECT k, sum FROM v3; CREATE INDEX ON v3 (sum)");
    define("above", "SELECT sum(sum), max(k) FROM plain");
    sendSmallValuesAndForgetThem();

    rig.run(WIDEN);

    send(LARGE, LARGE, LARGE, "123456789012.25", "a long tag");
    rig.restart();
    send(2, 1, LARGE, "1.50", "a");
    send(3, 2, 4, "2.00", "b");
    for (int i = 0; i < QUERIES.size(); i++) {
      assertExact("v" + i, QUERIES.get(i));
    }
    assertExact("above", "SELECT sum(q), max(k) FROM $");
    assertThat(rig.query("SELECT DISTINCT pg_typeof(k)::text FROM plain")).isEqualTo("bigint");
  }

  @Test
  void viewsAreReplacedWithoutHistoryBeforeAndAfterwards() throws Exception {
    createSource(false);
    String all =
        "SELECT k, count(*), sum(q * price) AS money, sum(q), max(q) FROM $ WHERE q NOT IN (0, -1) GROUP BY k";
    String mean =
        "SELECT sum(q) / count(*) AS mean, k FROM $ WHERE q NOT IN (0, -1) AND k <> 2 GROUP BY k";
    define("v", all);
    define("stock", QUERIES.getLast());
    sendSmallValuesAndForgetThem();
    define("v", mean);
    String stock = QUERIES.getLast().replace("coalesce(a, 0) - ", "");
    define("stock", stock);

    rig.run(
        "BEGIN; ALTER SOURCE s ALTER q TYPE bigint; ALTER SOURCE s ALTER k TYPE bigint; COMMIT");

    send(9, 1, LARGE, "1.00", "b");
    send(10, LARGE, 1, "1.00", "b");
    assertExact("v", mean);
    assertExact("stock", stock);
    define("v", all);
    assertExact("v", all);
  }

  @Test
  void aGroupThatWasHiddenMeanwhileComesBackWithoutHistory() throws Exception {
    createSource(false);
    String all =
        "SELECT k, count(*), sum(q * price) AS money, sum(q), max(q) FROM $ WHERE q > 0 GROUP BY k";
    define("v", all);
    sendSmallValuesAndForgetThem();
    define("v", "SELECT sum(q) / count(*) AS mean, k FROM $ WHERE q > 0 AND k <> 2 GROUP BY k");

    rig.run("ALTER SOURCE s ALTER q TYPE bigint, ALTER k TYPE bigint");

    send(9, 2, LARGE, "1.00", "b");
    define("v", all);
    assertExact("v", all);
  }

  @Test
  void aRowThatHasOverflowedIsCountedAgainOrNothingChanges() throws Exception {
    createSource(false);
    String query = "SELECT sum(q * 1000) FROM $";
    define("v", query);
    send(1, 1, 2_000_000_000, "1.00", "a");
    assertThat(rig.query("TABLE v")).isEqualTo("error 22003");
    rig.run("ALTER SOURCE s ALTER q TYPE bigint");
    assertExact("v", query);

    define("v", "SELECT min(to_hex(-k)) FROM $");
    rig.kafka.expire(topic, end);
    assertThat(refusal(WIDEN)).isEqualTo("55000");
    assertThat(rig.query("TABLE v")).isEqualTo("ffffffff");
  }

  @Test
  void aRefusedWideningIsNotInTheWayOfTheNext() throws Exception {
    createSource(false);
    define("v", "SELECT min(to_hex(-k)) FROM $");
    send(1, 1, 1, "1.00", "a");
    rig.kafka.expire(topic, end);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(refusal(WIDEN)).isEqualTo("55000");
    }
    rig.run("ALTER SOURCE s ALTER q TYPE bigint");
    assertThat(rig.query("TABLE v")).isEqualTo("ffffffff");
  }

  @Test
  void anEventThatWasTooLargeStaysRejectedAndASinkRepeatsNothing() throws Exception {
    createSource(false);
    rig.run("ALTER SOURCE s SET (on_error = 'reject')");
    String query = "SELECT k, sum(q)::bigint FROM $ GROUP BY k";
    define("v", query);
    try (SinkTopic out = new SinkTopic(rig.kafka, "out", Map.of())) {
      rig.run(
          "CREATE SINK copy FROM v WITH (connector = 'kafka', brokers = '%s', topic = 'out', format = 'json', envelope = 'upsert', key = 'k')"
              .formatted(rig.kafka.address()));
      produce(7, 7, LARGE, "1.00", "a");
      send(1, 1, 5, "1.00", "a");
      assertThat(refusal(WIDEN)).isEqualTo("2BP01");
      rig.run("ALTER SOURCE s ALTER q TYPE bigint");
      send(2, 2, LARGE, "1.00", "a");
      define("later", query);
      assertExact("v", query);
      assertExact("later", query);
      KafkaCluster.await(
          () -> out.read().stream().map(SinkTopic.Sent::value).sorted().toList(),
          List.of("{\"k\":1,\"sum\":5}", "{\"k\":2,\"sum\":5000000000}"));
    }
  }

  @Test
  void noViewKeepsTheNarrowTypeWhicheverCommitsFirst() throws Exception {
    createSource(false);
    String create = "CREATE MATERIALIZED VIEW v AS TABLE s";
    for (List<String> race :
        List.of(List.of(create, "ALTER SOURCE s ALTER q TYPE bigint"), List.of(WIDEN, create))) {
      try (Connection other = rig.cluster.connect(1);
          Statement slow = other.createStatement()) {
        slow.execute("BEGIN; " + race.getFirst());
        rig.run(race.getLast());
        assertThat(
                catchThrowableOfType(SQLException.class, () -> slow.execute("COMMIT"))
                    .getSQLState())
            .isEqualTo("40001");
      }
    }
  }

  @Test
  void aTypeThatWouldChangeValuesIsRefused() throws Exception {
    createSource(false);
    for (String change :
        List.of(
            "q TYPE smallint",
            "q TYPE text",
            "price TYPE numeric(9, 3)",
            "price TYPE numeric",
            "tag TYPE varchar(2)",
            "tag TYPE char(9)")) {
      assertThat(refusal("ALTER SOURCE s ALTER " + change)).as(change).isEqualTo("0A000");
    }
    assertThat(refusal("ALTER SOURCE s ALTER nothing TYPE bigint")).isEqualTo("42703");
  }

  private void createSource(boolean withUpserts) throws SQLException {
    upserts = withUpserts;
    topic = "topic" + topics++;
    rig.kafka.createTopic(topic, 1);
    rig.run("CREATE TABLE wide (id bigint, k bigint, q bigint, price numeric(20, 2), tag text)");
    rig.run(
        """
        CREATE SOURCE s (id smallint %s, k int, q int DEFAULT 1, price numeric(6, 2), tag varchar(3))
        WITH (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json' %s)
        """
            .formatted(
                upserts ? "PRIMARY KEY" : "",
                rig.kafka.address(),
                topic,
                upserts ? ", envelope = 'upsert'" : ""));
  }

  private void sendSmallValuesAndForgetThem() throws Exception {
    send(1, 1, 5, "1.50", "a");
    send(2, 1, 2, "9.99", "b");
    send(3, 2, 7, "1.50", "a");
    send(4, 3, 1, "0.10", "c");
    rig.kafka.expire(topic, end);
  }

  private void send(long id, long k, long q, String price, String tag) throws Exception {
    produce(id, k, q, price, tag);
    rig.run(
        "DELETE FROM wide WHERE %b AND id = %d; INSERT INTO wide VALUES (%d, %d, %d, %s, '%s')"
            .formatted(upserts, id, id, k, q, price, tag));
  }

  private void produce(long id, long k, long q, String price, String tag) throws Exception {
    String value =
        "{\"id\": %d, \"k\": %d, \"q\": %d, \"price\": %s, \"tag\": \"%s\"}"
            .formatted(id, k, q, price, tag);
    var record = new ProducerRecord<>(topic, "{\"id\": %d}".formatted(id), value);
    end = rig.producer.send(record).get().offset() + 1;
    rig.run("SELECT wait_for_offset('s', 0, %d)".formatted(end - 1));
  }

  private static void define(String view, String query) throws SQLException {
    rig.run("CREATE OR REPLACE MATERIALIZED VIEW " + view + " AS " + query.replace("$", "s"));
  }

  private static void assertExact(String view, String query) {
    assertThat(rig.query("TABLE " + view))
        .as(query)
        .doesNotStartWith("error")
        .isEqualTo(rig.query(query.replace("$", "wide")));
  }

  private static String refusal(String statement) {
    return catchThrowableOfType(SQLException.class, () -> rig.run(statement)).getSQLState();
  }
}
