package io.tidemark.systemtests.workloads;

import static io.tidemark.testkit.Waiting.eagerly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.Waiting;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes pipelines whose history Kafka no longer has, while events keep coming. */
@Timeout(300)
class EvolutionTest {
  private static final int BUYERS = 50;
  private static final String FRAUD_SCORE =
      """
      CREATE OR REPLACE MATERIALIZED VIEW fraud_score AS
      SELECT o.buyer_id, o.orders, o.units, coalesce(c.adds, 0) AS cart_adds, %s AS score
      FROM (SELECT buyer_id, count(*) FILTER (WHERE kind = 'placed') AS orders,
                   sum(CASE kind WHEN 'placed' THEN quantity ELSE -quantity END) AS units,
                   count(DISTINCT country) AS countries
            FROM orders GROUP BY buyer_id) AS o
      LEFT JOIN (SELECT buyer_id, count(*) AS adds FROM carts GROUP BY buyer_id) AS c
        ON c.buyer_id = o.buyer_id\
      """;

  /** Gives the factor of the formula, as the view and its dependent have it, and what is amiss. */
  private static final String AUDIT =
      """
      SELECT sum(score) / sum(orders), (TABLE all_scores) / sum(orders),
        sum(orders) - (SELECT next_offset FROM tidemark.source_offsets WHERE source = 'orders'),
        sum(units) - 2 * sum(orders)
      FROM fraud_score\
      """;

  private static KafkaBroker kafka;
  private static KafkaProducer<String, String> producer;
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers", kafka.address(), "max.in.flight.requests.per.connection", 1),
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
  void aFormulaAndAColumnChangeWithoutHistoryAndThroughAKill() throws Exception {
    source("orders", "buyer_id bigint, kind text, quantity int, country text", "");
    source("carts", "buyer_id bigint", "");
    long last = 0;
    for (int event = 0; event < 4 * BUYERS; event++) {
      last = order(event, "");
      send("carts", "k", "{\"buyer_id\": %d}".formatted(event % 7));
    }
    run(FRAUD_SCORE.formatted("o.orders + 0 * o.countries"));
    run("CREATE MATERIALIZED VIEW all_scores AS SELECT sum(score) FROM fraud_score");
    run("CREATE INDEX ON fraud_score (score DESC)");
    forget("orders", last);
    forget("carts", last);
    String pin = rows("SELECT pin_epoch()").getFirst();
    List<String> pinned = rows("SELECT * FROM fraud_score ORDER BY 1");

    AtomicBoolean done = new AtomicBoolean();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<Long> traffic =
          threads.submit(() -> {
            long offset = order(0, "");
            for (int event = 1; !done.get(); event++) {
              offset = order(event, event % 2 == 0 ? "" : ", \"channel\": \"app\"");
              Thread.sleep(2);
            }
            return offset;
          });
      try {
        replaceWhileAuditing(threads, 2, () -> {});
        run("ALTER SOURCE orders ADD COLUMN channel text DEFAULT 'web'");
        replaceWhileAuditing(threads, 3, () -> cluster.kill(2));
      } finally {
        done.set(true);
        cluster.restart();
      }
      last = traffic.get();
    }
    await("orders", last);
    assertThat(audit()).isEqualTo(List.of(3, 3, 0, 0));
    assertThat(rows("SELECT sum(cart_adds) FROM fraud_score")).containsExactly("" + 4 * BUYERS);
    assertThat(
            rows(
                "SELECT DISTINCT first_offset FROM tidemark.view_offsets WHERE view = 'fraud_score'"))
        .containsExactly("0");
    try (Connection old = cluster.connect(1)) {
      old.createStatement().execute("SET read_epoch = " + pin);
      assertThat(Rows.of(old, "SELECT * FROM fraud_score ORDER BY 1")).isEqualTo(pinned);
    }
    run("SELECT release_epoch(%s)".formatted(pin));

    forget("orders", last);
    run(
        "CREATE MATERIALIZED VIEW channels WITH (history = 'available') AS SELECT channel, count(*) FROM orders GROUP BY 1");
    order(1, "");
    order(1, ", \"channel\": null");
    await("orders", order(1, ", \"channel\": \"app\""));
    assertThat(rows("SELECT coalesce(channel, 'none'), count FROM channels"))
        .containsExactlyInAnyOrder("app|1", "none|1", "web|1");
    // A version that needs a count which nobody has kept is refused.
    assertThat(
            failure(
                    FRAUD_SCORE
                        .formatted("1")
                        .replace("FROM orders", "FROM orders WHERE channel = 'app'"))
                .getSQLState())
        .isEqualTo("55000");
    assertThat(audit()).isEqualTo(List.of(3, 3, 0, 0));
  }

  private static void replaceWhileAuditing(ExecutorService threads, int factor, Runnable meanwhile)
      throws Exception {
    Future<?> replace =
        threads.submit(() -> {
          run(FRAUD_SCORE.formatted(factor + " * o.orders"));
          return true;
        });
    eagerly().until(() -> replace.isDone() || !rows("SELECT name FROM tidemark.builds").isEmpty());
    meanwhile.run();
    do {
      assertThat(audit())
          .isIn(List.of(factor - 1, factor - 1, 0, 0), List.of(factor, factor, 0, 0));
    } while (!replace.isDone());
    replace.get();
    assertThat(audit()).isEqualTo(List.of(factor, factor, 0, 0));
  }

  private static List<Integer> audit() throws SQLException {
    return Stream.of(rows(AUDIT).getFirst().split("\\|"))
        .map(number -> new BigDecimal(number).intValueExact())
        .toList();
  }

  @Test
  void anErrorNamesItsEventAndTheViewCanThenSkipIt() throws Exception {
    source("shares", "k int, part int", ", on_error = 'reject'");
    String view = "CREATE OR REPLACE MATERIALIZED VIEW %s %s AS %s";
    Map<String, String> queries =
        Map.of(
            "summed", "SELECT k, sum(100 / part) FROM shares GROUP BY k",
            "keyed", "SELECT 100 / part AS k, count(*) FROM shares GROUP BY 1",
            "listed", "SELECT k, 100 / part AS share FROM shares");
    for (String name : queries.keySet()) {
      run(view.formatted(name, "", queries.get(name)));
    }
    run("ALTER SOURCE shares PAUSE");
    send("shares", "k", "{\"k\": 1, \"part\": 4}");
    send("shares", "k", "{\"k\": \"" + "x".repeat(20_000) + "\"}");
    long bad = send("shares", "k", "{\"k\": 1, \"part\": 0}");
    run("ALTER SOURCE shares RESUME");
    forget("shares", bad);
    String event = "source shares, partition 0, offset " + bad;
    assertThat(rows("SELECT rejected_events FROM tidemark.failures WHERE name = 'shares'"))
        .containsExactly("1");
    assertThat(rows("SELECT length(payload) FROM tidemark.rejected_events WHERE source = 'shares'"))
        .containsExactly("8195");
    for (String name : queries.keySet()) {
      String counts =
          "SELECT concat(failing_rows, '/', skipped_rows) FROM tidemark.failures WHERE name = '%s'"
              .formatted(name);
      assertThat(failure("TABLE " + name).getMessage()).contains("division by zero", name, event);
      assertThat(rows(counts)).containsExactly("1/");
      run(view.formatted(name, "WITH (on_error = 'skip')", queries.get(name)));
      assertThat(rows(counts)).containsExactly("/1");
    }
    await("shares", send("shares", "k", "{\"k\": 2, \"part\": 0}"));
    assertThat(rows("TABLE summed UNION ALL TABLE keyed UNION ALL TABLE listed"))
        .containsExactlyInAnyOrder("1|25", "25|1", "1|25");
    assertThat(rows("SELECT input_row FROM tidemark.skipped_rows WHERE view = 'summed' ORDER BY 1"))
        .containsExactly(
            "(1, 0) in " + event, "(2, 0) in source shares, partition 0, offset " + (bad + 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", ""})
  void aTableGainsColumnsAndKeepsItsRowsViewsAndIndexes(String key) throws Exception {
    run(
        "DROP TABLE IF EXISTS items CASCADE; CREATE TABLE items (id int %s, price int DEFAULT 9)"
            .formatted(key));
    run("INSERT INTO items VALUES (1, 10), (2, 20), (3, 30)");
    run("CREATE INDEX by_price ON items (price); CREATE MATERIALIZED VIEW copied AS TABLE items");
    try (Connection client = cluster.connect(1);
        Connection slow = cluster.connect(0);
        PreparedStatement all = client.prepareStatement("SELECT * FROM items WHERE price = 20")) {
      for (int i = 0; i < 6; i++) {
        assertThat(all.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
      }
      slow.createStatement()
          .execute("BEGIN; INSERT INTO items VALUES (4); UPDATE items SET price = 31 WHERE id = 3");
      run(
          "ALTER TABLE items ADD COLUMN tag text NOT NULL DEFAULT 'a' || 'b', ADD note text, ADD IF NOT EXISTS id int");
      slow.createStatement().execute("COMMIT");
      assertThat(all.executeQuery().getMetaData().getColumnCount()).isEqualTo(4);
    }
    run(
        "ALTER TABLE items ADD seen timestamptz DEFAULT now(); COMMIT; UPDATE items SET note = 'n' WHERE id = 2");
    run(
        "DELETE FROM items WHERE id = 1; INSERT INTO items (id, tag) VALUES (5, 'c'), (6, DEFAULT)");
    String shown = "SELECT concat_ws(' ', id, price, tag, note, (seen <= now())::int) FROM items";
    assertThat(rows(shown))
        .containsExactlyInAnyOrder("2 20 ab n 1", "3 31 ab 1", "4 9 ab 1", "5 9 c 1", "6 9 ab 1");
    assertThat(rows(shown + " WHERE price = 20")).containsExactly("2 20 ab n 1");
    assertThat(String.join("", rows("EXPLAIN SELECT * FROM items WHERE price = 20")))
        .contains("by_price");
    assertThat(rows("TABLE copied")).containsExactlyInAnyOrder("2|20", "3|31", "4|9", "5|9", "6|9");
    assertThat(failure("UPDATE items SET tag = NULL").getSQLState()).isEqualTo("23502");
    assertThat(failure("ALTER TABLE items ADD tag text").getSQLState()).isEqualTo("42701");
    assertThat(failure("ALTER TABLE copied ADD x int").getSQLState()).isEqualTo("42809");
  }

  @Test
  void anUpsertSourceGainsAColumnAndEveryKindOfRelationAnotherName() throws Exception {
    source(
        "prices", "sku text PRIMARY KEY, amount int", ", envelope = 'upsert', on_error = 'reject'");
    send("prices", "x", "{\"amount\": 1}");
    send("prices", "bad", "{\"amount\": \"none\"}");
    long last = send("prices", "y", "{\"amount\": 2}");
    run(
        "CREATE TABLE rates (rate int); INSERT INTO rates VALUES (10); CREATE INDEX cheap ON prices (amount)");
    run("CREATE MATERIALIZED VIEW base AS SELECT sum(amount) AS total FROM prices");
    run("CREATE VIEW plain AS SELECT base.total * rates.rate AS total FROM base, rates");
    run(
        "CREATE MATERIALIZED VIEW top AS SELECT plain.total FROM plain; CREATE INDEX ON top (total)");
    forget("prices", last);
    run("ALTER SOURCE prices ADD COLUMN currency text DEFAULT 'EUR'");
    run(
        """
        ALTER SOURCE prices RENAME TO quotes; ALTER TABLE rates RENAME TO factors;
        ALTER MATERIALIZED VIEW base RENAME TO root; ALTER VIEW plain RENAME TO middle;
        ALTER TABLE top RENAME TO base; ALTER INDEX cheap RENAME TO dear;
        CREATE TABLE rates (rate int)\
        """);
    await("quotes", send("prices", "y", "{\"amount\": 3, \"currency\": \"USD\"}"));
    assertThat(rows("TABLE quotes")).containsExactlyInAnyOrder("x|1|EUR", "y|3|USD");
    assertThat(rows("SELECT * FROM quotes WHERE amount = 3")).containsExactly("y|3|USD");
    assertThat(rows("TABLE middle UNION ALL TABLE base")).containsExactly("40", "40");
    for (int factor = 2; factor <= 3; factor++) {
      run(
          "CREATE OR REPLACE MATERIALIZED VIEW root AS SELECT %d * sum(amount) AS total FROM quotes"
              .formatted(factor));
    }
    assertThat(rows("TABLE middle UNION ALL TABLE base")).containsExactly("120", "120");
    assertThat(failure("TABLE plain").getSQLState()).isEqualTo("42P01");
    assertThat(failure("ALTER TABLE factors RENAME TO root").getSQLState()).isEqualTo("42P07");
    assertThat(failure("ALTER VIEW root RENAME TO other").getSQLState()).isEqualTo("42809");
    source("passing", "n int", "");
    run("DROP SOURCE passing; ALTER TABLE IF EXISTS absent RENAME TO other");
    assertThat(rows("SELECT count(*) FROM tidemark.rejected_events WHERE source = 'prices'"))
        .containsExactly("1");
  }

  @Test
  void oneTransactionReplacesAViewAndItsDependentWithoutHistory() throws Exception {
    source("sales", "amount int", "");
    send("sales", "k", "{\"amount\": 3}");
    long last = send("sales", "k", "{\"amount\": 4}");
    String views =
        """
        CREATE OR REPLACE MATERIALIZED VIEW revenue AS SELECT %d * sum(amount) AS total FROM sales;
        CREATE OR REPLACE MATERIALIZED VIEW mean AS SELECT total / n + %1$d AS mean FROM revenue, (SELECT count(*) AS n FROM sales) c\
        """;
    run(views.formatted(1));
    forget("sales", last);
    run("BEGIN; " + views.formatted(2) + "; COMMIT");
    run(views.formatted(2));
    await("sales", send("sales", "k", "{\"amount\": 5}"));
    assertThat(rows("TABLE revenue UNION ALL TABLE mean")).containsExactlyInAnyOrder("24", "10");
  }

  private static void source(String name, String columns, String options) throws Exception {
    kafka.createTopic(name, 1);
    run(
        "CREATE SOURCE %s (%s) WITH (connector = 'kafka', brokers = '%s', topic = '%1$s', format = 'json'%s)"
            .formatted(name, columns, kafka.address(), options));
  }

  private static long order(int number, String moreFields) throws Exception {
    return send(
        "orders",
        "k",
        "{\"buyer_id\": %d, \"kind\": \"placed\", \"quantity\": 2, \"country\": \"c%d\"%s}"
            .formatted(number % BUYERS, number % 3, moreFields));
  }

  /** Returns the record's offset. */
  private static long send(String topic, String key, String value) throws Exception {
    return producer.send(new ProducerRecord<>(topic, key, value)).get().offset();
  }

  private static void await(String source, long offset) throws SQLException {
    rows("SELECT wait_for_offset('%s', 0, %d)".formatted(source, offset));
  }

  /** Deletes a topic's records up to an offset, once they have been read. */
  private static void forget(String topic, long last) throws Exception {
    await(topic, last);
    kafka.expire(topic, last + 1);
  }

  private static SQLException failure(String sql) {
    SQLException failure = catchThrowableOfType(SQLException.class, () -> run(sql));
    assertThat((Throwable) failure).as(sql).isNotNull();
    return failure;
  }

  private static void run(String sql) throws SQLException {
    retried(connection -> connection.createStatement().execute(sql));
  }

  private static List<String> rows(String query) throws SQLException {
    return retried(connection -> Rows.of(connection, query));
  }

  private interface Work<T> {
    T on(Connection connection) throws SQLException;
  }

  /** Tries again after the errors that say to, as any client must while a node is down. */
  private static <T> T retried(Work<T> work) throws SQLException {
    return Waiting.firstAnswer(
        () -> {
          try (Connection connection = cluster.connect(0)) {
            return work.on(connection);
          }
        },
        "57P03",
        "53000");
  }
}
