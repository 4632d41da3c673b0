package io.tidemark.systemtests.workloads;

import static io.tidemark.testkit.Waiting.eagerly;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What views keep when Kafka forgets, and what goes with a dropped source. */
@Timeout(180)
class RetentionTest {
  private static final String PRICES = "sku text PRIMARY KEY, amount int";
  private static final String UPSERT = ", envelope = 'upsert'";

  private static Path home;
  private static KafkaBroker kafka;
  private static KafkaProducer<String, String> producer;
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    home = dir;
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
  void noRebuiltViewLosesWhatItHasCountedUnlessTheStatementDiscardsIt() throws Exception {
    sales("a");
    run("CREATE TABLE a_rates (rate int)");
    run("INSERT INTO a_rates VALUES (1)");
    run("CREATE MATERIALIZED VIEW a_rate AS SELECT rate FROM a_rates");
    run("CREATE VIEW a_plain AS SELECT amount FROM a");
    String revenue =
        "CREATE OR REPLACE MATERIALIZED VIEW a_revenue WITH (history = 'available') AS SELECT sum(amount * rate) AS total FROM a_plain, a_rate";
    run(revenue);
    run("CREATE INDEX ON a_revenue (total)");
    run("CREATE MATERIALIZED VIEW a_report AS SELECT total FROM a_revenue");
    kafka.expire("a", 1);

    String rate =
        "CREATE OR REPLACE MATERIALIZED VIEW a_rate %s AS SELECT %d * rate AS rate FROM a_rates";
    String plain = "CREATE OR REPLACE VIEW a_plain %s AS SELECT amount FROM a WHERE amount > %d";
    for (String replace :
        List.of(
            rate.formatted("", 2),
            rate.formatted("WITH (history = 'available')", 2),
            plain.formatted("", 0),
            revenue + " WHERE amount > 0")) {
      assertThat(refusal(replace)).contains("\"a_revenue\", \"a_report\"", "[0]", "'discard'");
    }
    run(revenue);
    run(revenue.replace("WITH (history = 'available')", "").replace("SELECT", "select\n"));
    run("CREATE OR REPLACE VIEW a_plain AS SELECT  amount FROM a -- again");
    assertThat(rows("TABLE a_report")).containsExactly("1000");

    String discard = "WITH (history = 'discard')";
    run(rate.formatted(discard, 2));
    assertThat(rows("TABLE a_report")).containsExactly("100");

    // The option is spent: neither the same statement nor a rebuild from its text loses more.
    await("a", send("a", "k", "{\"amount\": 7}"));
    kafka.expire("a", 2);
    run(rate.formatted(discard, 2));
    refusal(plain.formatted("", 0));
    assertThat(rows("TABLE a_report")).containsExactly("114");
    run(plain.formatted(discard, 0));
    assertThat(rows("TABLE a_report")).containsExactly("14");
  }

  @Test
  void aRefusedReplacementIsNotInTheWayOfTheNextTransaction() throws Exception {
    sales("refused");
    String view = "CREATE OR REPLACE MATERIALIZED VIEW refused_total AS SELECT %s FROM refused";
    run(view.formatted("sum(amount)"));
    kafka.expire("refused", 2);

    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      for (int round = 0; round < 10; round++) {
        assertThatThrownBy(() -> statement.execute(view.formatted("max(amount)")))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));
        statement.execute("BEGIN; ALTER MATERIALIZED VIEW refused_total RENAME TO old; ROLLBACK");
      }
    }
    assertThat(rows("TABLE refused_total")).containsExactly("1000");
  }

  @Test
  void aViewThatStartedLateIsReplacedFromItsOwnStartAlsoAfterARestore(@TempDir Path backup)
      throws Exception {
    sales("b");
    run("CREATE MATERIALIZED VIEW b_all AS SELECT sum(amount) FROM b");
    kafka.expire("b", 1);
    run(
        "CREATE MATERIALIZED VIEW b_late WITH (history = 'available') AS SELECT sum(amount) FROM b");
    Commands.run(
            Commands.tidemark(
                "backup", "--gateway=" + cluster.sqlPort(0), "--dir=" + backup.resolve("all")))
        .checkedOutput();
    cluster.close();
    cluster =
        LocalCluster.start(
            home.resolve("restored"),
            LocalCluster.Options.SMALL,
            Map.of(),
            "--restore=" + backup.resolve("all"));

    assertThat(
            refusal(
                "CREATE OR REPLACE MATERIALIZED VIEW b_all WITH (history = 'available') AS SELECT count(*) FROM b"))
        .contains("b_all");
    run("CREATE OR REPLACE MATERIALIZED VIEW b_late AS SELECT 2 * sum(amount) AS sum FROM b");
    assertThat(rows("TABLE b_late")).containsExactly("100");
    assertThat(
            rows(
                "SELECT view || first_offset FROM tidemark.view_offsets WHERE source = 'b' ORDER BY 1"))
        .containsExactly("b_all0", "b_late1");
  }

  @Test
  void aReplacementLosesNothingByTakingAnotherWayToTheSameTopic() throws Exception {
    sales("c");
    run("CREATE MATERIALIZED VIEW c_direct AS SELECT sum(amount) FROM c");
    run("CREATE MATERIALIZED VIEW c_above AS TABLE c_direct");
    kafka.expire("c", 1);
    run("CREATE MATERIALIZED VIEW c_late WITH (history = 'available') AS TABLE c");
    run(source("c_anew", "c", "amount int, note text", ""));

    String replace =
        "CREATE OR REPLACE MATERIALIZED VIEW %s WITH (history = 'available') AS SELECT sum(amount) FROM %s";
    assertThat(refusal(replace.formatted("c_direct", "c_late"))).contains("c_direct", "c_above");
    assertThat(refusal(replace.formatted("c_direct", "c_anew"))).contains("c_direct", "c_above");
    assertThat(refusal(replace.formatted("c_above", "c"))).contains("c_above");
    assertThat(rows("TABLE c_above")).containsExactly("1000");
  }

  @Test
  void retentionThatStrikesDuringABuildLosesNothing() throws Exception {
    int events = 500_000;
    kafka.createTopic("long", 1);
    for (int event = 0; event < events; event++) {
      var _ =
          producer.send(
              new ProducerRecord<>(
                  "long", "{\"amount\": 1, \"note\": \"%0100d\"}".formatted(event)));
    }
    producer.flush();
    run(source("long", "long", "amount int", ""));
    String total =
        "CREATE OR REPLACE MATERIALIZED VIEW long_total WITH (history = 'available') AS SELECT %s AS n FROM long";
    run(total.formatted("count(*)"));
    await("long", events - 1);

    CompletableFuture<@Nullable SQLException> replace =
        CompletableFuture.supplyAsync(() ->
            catchThrowableOfType(SQLException.class, () -> run(total.formatted("sum(amount)"))));
    eagerly().until(() -> replace.isDone() || !rows("SELECT name FROM tidemark.builds").isEmpty());
    kafka.expire("long", events - 1);

    // The build may also win the race, and then it has read everything.
    SQLException failure = replace.get();
    if (failure != null) {
      assertThat(failure.getSQLState()).isEqualTo("55000");
      assertThat(failure.getMessage()).contains("long_total");
    }
    assertThat(rows("TABLE long_total")).containsExactly("" + events);
  }

  @Test
  void aCompactedTopicIsNoHistoryToCountAgain() throws Exception {
    sales("d");
    run("CREATE MATERIALIZED VIEW d_total AS SELECT sum(amount) FROM d");
    compact("d");
    assertThat(refusal("CREATE OR REPLACE MATERIALIZED VIEW d_total AS SELECT count(*) FROM d"))
        .contains("d_total", "compacted");
  }

  @Test
  void aFirstViewOverUpsertsNeedsEveryKey() throws Exception {
    for (String topic : List.of("expired", "compacted")) {
      kafka.createTopic(topic, 1);
      send(topic, topic.equals("expired") ? "x" : "z", "{\"amount\": 1}");
      send(topic, "y", "{\"amount\": 2}");
      send(topic, "z", "{\"amount\": 4}");
      kafka.expire(topic, 1);
    }
    compact("compacted");
    run(source("expired", "expired", PRICES, UPSERT));
    run(source("compacted", "compacted", PRICES, UPSERT));

    assertThat(refusal("CREATE MATERIALIZED VIEW e AS TABLE expired")).contains("expired", "[0]");
    refusal("CREATE INDEX ON expired (amount)");
    run("CREATE MATERIALIZED VIEW e WITH (history = 'available') AS TABLE expired");
    assertThat(refusal("CREATE MATERIALIZED VIEW f AS TABLE compacted")).contains("[0]");
    run("CREATE MATERIALIZED VIEW f WITH (history = 'available') AS TABLE compacted");
    assertThat(rows("SELECT sum(amount) FROM e UNION ALL SELECT sum(amount) FROM f"))
        .containsExactly("6", "6");
    assertThat(rows("SELECT * FROM tidemark.source_gaps WHERE source IN ('expired', 'compacted')"))
        .containsExactlyInAnyOrder("expired|0|0|1", "compacted|0|0|1");
    run("DROP MATERIALIZED VIEW e");
    refusal("CREATE MATERIALIZED VIEW e AS TABLE expired");
  }

  @Test
  void rejectedEventsGoWithTheirSourceAndNoOthersDo() throws Exception {
    kafka.createTopic("weights", 1);
    for (int event = 0; event < 3000; event++) {
      var _ = producer.send(new ProducerRecord<>("weights", "{\"grams\": 2.5}"));
    }
    producer.flush();
    run(source("dropped", "weights", "grams int", ", on_error = 'reject'"));
    run(source("kept", "weights", "grams int", ", on_error = 'reject'"));
    run("CREATE MATERIALIZED VIEW weighed AS TABLE dropped UNION ALL TABLE kept");
    String counts =
        "SELECT source || count(DISTINCT event_offset) FROM tidemark.rejected_events WHERE payload LIKE '%grams%' GROUP BY source ORDER BY 1";
    assertThat(rows(counts)).containsExactly("dropped3000", "kept3000");

    run("DROP SOURCE dropped CASCADE");
    assertThat(rows(counts)).containsExactly("kept3000");
    run(source("dropped", "weights", "grams numeric", ", on_error = 'reject'"));
    run("CREATE MATERIALIZED VIEW weighed AS TABLE dropped");
    await("dropped", send("weights", "k", "{\"grams\": \"heavy\"}"));
    assertThat(rows(counts)).containsExactly("dropped1", "kept3000");
  }

  @Test
  void aSourceResumesPastLostEventsOnlyWhenToldToAndRecordsThem() throws Exception {
    sales("g");
    run("CREATE MATERIALIZED VIEW g_total AS SELECT sum(amount) FROM g");
    run("ALTER SOURCE g PAUSE");
    send("g", "k", "{\"amount\": 1}");
    send("g", "k", "{\"amount\": 2}");
    long last = send("g", "k", "{\"amount\": 4}");
    kafka.expire("g", last);

    assertThat(refusal("ALTER SOURCE g RESUME")).contains("[0]", "history = 'available'");
    assertThat(rows("SELECT state FROM tidemark.sources WHERE name = 'g'"))
        .containsExactly("paused");
    run("ALTER SOURCE g RESUME WITH (history = 'available')");
    await("g", last);
    run("ALTER SOURCE g RESUME WITH (history = 'available')");
    assertThat(rows("TABLE g_total")).containsExactly("1004");
    assertThat(rows("SELECT * FROM tidemark.source_gaps WHERE source = 'g'"))
        .containsExactly("g|0|2|4");
  }

  @Test
  void aSourceBeginsWhereItIsToldTo() throws Exception {
    kafka.createTopic("h", 2);
    long cut = Instant.now().minusSeconds(3600).toEpochMilli();
    producer.send(new ProducerRecord<>("h", 0, cut - 1, "k", "{\"amount\": 1}")).get();
    producer.send(new ProducerRecord<>("h", 1, cut - 1, "k", "{\"amount\": 2}")).get();
    producer.send(new ProducerRecord<>("h", 0, cut, "k", "{\"amount\": 4}")).get();
    run(
        source(
            "h_timed",
            "h",
            "amount int",
            ", start_at = '%s'".formatted(Instant.ofEpochMilli(cut))));
    run(source("h_latest", "h", "amount int", ", start_at = 'latest'"));
    producer.send(new ProducerRecord<>("h", 1, "k", "{\"amount\": 8}")).get();

    run("CREATE MATERIALIZED VIEW h_since AS SELECT sum(amount) FROM h_timed");
    run("CREATE MATERIALIZED VIEW h_new AS SELECT sum(amount) FROM h_latest");
    assertThat(rows("TABLE h_since")).containsExactly("12");
    assertThat(rows("TABLE h_new")).containsExactly("8");
    assertThatThrownBy(() -> run(source("h_bad", "h", "amount int", ", start_at = 'soon'")))
        .hasMessageContaining("start_at");
  }

  @Test
  void anAddedColumnDropsNoEventOfAViewThatStartedAmongScatteredRejections() throws Exception {
    kafka.createTopic("scattered", 1);
    run(source("scattered", "scattered", "amount int", ", on_error = 'reject'"));
    run("CREATE MATERIALIZED VIEW scattered_all AS SELECT count(*) FROM scattered");
    send("scattered", "k", "malformed");
    send("scattered", "k", "{\"amount\": 1000, \"channel\": \"web\", \"shop\": 3}");
    long last = send("scattered", "k", "{\"amount\": \"much\"}");
    // These lie further apart, so the first two rejections are the ones that share a span.
    for (int i = 1; i <= 3 * 70; i++) {
      last = send("scattered", "k", i % 3 == 0 ? "malformed" : "{\"amount\": 1}");
    }
    await("scattered", last);
    kafka.expire("scattered", 1);
    String view =
        "CREATE OR REPLACE MATERIALIZED VIEW scattered_late %s AS SELECT sum(amount) FROM scattered WHERE amount > %d";
    run(view.formatted("WITH (history = 'available')", 0));
    run("ALTER SOURCE scattered ADD COLUMN shop int");
    run(view.formatted("", -1));
    assertThat(rows("TABLE scattered_late")).containsExactly("1140");

    run("ALTER SOURCE scattered ADD COLUMN channel int");
    assertThat(refusal(view.formatted("", -2))).contains("would lack events", "'discard'");
    assertThat(rows("TABLE scattered_late")).containsExactly("1140");
    run(view.formatted("WITH (history = 'discard')", -2));
    assertThat(rows("TABLE scattered_late")).containsExactly("140");
  }

  /** Makes a topic and a source of that name, with a sale of 950 and then one of 50. */
  private static void sales(String name) throws Exception {
    kafka.createTopic(name, 1);
    send(name, "k", "{\"amount\": 950}");
    send(name, "k", "{\"amount\": 50}");
    run(source(name, name, "amount int", ""));
  }

  private static String source(String name, String topic, String columns, String options) {
    return "CREATE SOURCE %s (%s) WITH (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json'%s)"
        .formatted(name, columns, kafka.address(), topic, options);
  }

  /** Returns the record's offset. */
  private static long send(String topic, String key, String value) throws Exception {
    return producer.send(new ProducerRecord<>(topic, key, value)).get().offset();
  }

  private static void await(String source, long offset) throws SQLException {
    run("SELECT wait_for_offset('%s', 0, %d)".formatted(source, offset));
  }

  private static void compact(String topic) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    ConfigEntry policy = new ConfigEntry("cleanup.policy", "compact");
    try (Admin admin = kafka.admin()) {
      admin
          .incrementalAlterConfigs(
              Map.of(resource, List.of(new AlterConfigOp(policy, AlterConfigOp.OpType.SET))))
          .all()
          .get();
      eventually()
          .until(() ->
              admin
                  .describeConfigs(List.of(resource))
                  .values()
                  .get(resource)
                  .get()
                  .get(policy.name())
                  .value()
                  .equals(policy.value()));
    }
  }

  /** Returns the message of a statement that must fail for lack of history. */
  private static String refusal(String sql) {
    SQLException failure = catchThrowableOfType(SQLException.class, () -> run(sql));
    assertThat((Throwable) failure).as(sql).isNotNull();
    assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("55000");
    return failure.getMessage();
  }

  private static void run(String sql) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static List<String> rows(String query) throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      return Rows.of(connection, query);
    }
  }
}
