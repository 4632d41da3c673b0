package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The recipes with watermarks give PostgreSQL's rows over the events that are in time. */
@Timeout(300)
class ClosingRecipesTest {
  private static final int PARTITIONS = 3;
  private static final int BATCH_OFFSETS = 5000;
  private static final Duration DELAY = Duration.ofMinutes(10);
  private static final List<String> SOURCES = List.of("new_carts", "purchases");

  @TempDir Path dir;
  private final Random random = new Random(1);
  private final Map<String, Instant> greatest = new HashMap<>();
  private int sent;

  @Test
  void throughAKillAMoveAPinAReplacementAndARestore() throws Exception {
    List<String> recipes = RecipesTest.recipesOver("purchases");
    String replacement = recipes.get(2).replace("CREATE", "CREATE OR REPLACE");
    Path backup = dir.resolve("backup");
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect()) {
      run(postgres, "SET TIME ZONE 'UTC'");
      run(
          postgres,
          "CREATE TABLE log (source text, p int, o bigint, late bool, cart_id bigint, amount numeric(12, 2), ts timestamptz)");
      for (String source : SOURCES) {
        kafka.createTopic(source, PARTITIONS);
        run(
            postgres,
            "CREATE VIEW %s AS SELECT * FROM log WHERE NOT late AND source = '%1$s'"
                .formatted(source));
      }
      for (String view : recipes.subList(1, 3)) {
        run(postgres, view.replaceAll("MATERIALIZED|EMIT ON WINDOW CLOSE", ""));
      }
      try (LocalCluster cluster =
              LocalCluster.start(dir.resolve("first"), LocalCluster.Options.SMALL.withNodes(4));
          Connection sql = cluster.connect(0)) {
        run(sql, recipes.getFirst().replace("localhost:9092", kafka.address()));
        for (String source : SOURCES) {
          run(sql, "ALTER SOURCE %s SET (on_error = 'reject')".formatted(source));
        }
        send(kafka, postgres);
        for (String view : recipes.subList(1, recipes.size())) {
          run(sql, view);
        }
        kafka.createTopic("ledger", 1);
        run(
            sql,
            "CREATE SINK ledger FROM closed_days WITH (connector = 'kafka', brokers = '%s', topic = 'ledger', format = 'json', envelope = 'append')"
                .formatted(kafka.address()));
        List<List<String>> atPin = assertAgree(sql, postgres);
        String epoch = run(sql, "SELECT pin_epoch()");

        send(kafka, postgres);
        run(sql, "SELECT drain_nodes('%s')".formatted(cluster.members().getLast().name()));
        assertAgree(sql, postgres);

        send(kafka, postgres);
        cluster.kill(1);
        assertAgree(sql, postgres);

        run(sql, replacement.replace("count(*)", "count(cart_id)"));
        assertAgree(sql, postgres);
        Sql.await(
            sql,
            "SELECT sent_epoch >= %s FROM tidemark.sinks"
                .formatted(run(sql, "SELECT current_epoch()")),
            "t");

        run(sql, "SET read_epoch = " + epoch);
        assertThat(contents(sql)).isEqualTo(atPin);
        Commands.run(
                Commands.tidemark("backup", "--gateway=" + cluster.sqlPort(0), "--dir=" + backup))
            .checkedOutput();
      }
      kafka.expire("purchases", sent);
      send(kafka, postgres);
      try (LocalCluster restored =
              LocalCluster.start(
                  dir.resolve("restored"),
                  LocalCluster.Options.SMALL,
                  Map.of(),
                  "--restore=" + backup);
          Connection sql = restored.connect(0)) {
        assertAgree(sql, postgres);
        assertThat(run(sql, "SELECT count(*) FROM tidemark.late_events")).isEqualTo("20000");
        run(sql, "DROP SINK ledger");
        assertThatThrownBy(() -> run(sql, replacement.replace("count(*)", "max(amount)")))
            .hasMessageContaining("would lose events");
      }
    }
  }

  /** Sends over three days of events, of which more than a fifth are late. */
  private void send(KafkaBroker kafka, Connection postgres) throws SQLException {
    List<String> events = new ArrayList<>();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int end = sent + BATCH_OFFSETS; sent < end; sent++) {
        for (String source : SOURCES) {
          for (int partition = 0; partition < PARTITIONS; partition++) {
            boolean isUnreadable = sent % 100 == 50;
            if (!isUnreadable) {
              events.add(event(source, partition));
            }
            var _ =
                producer.send(
                    new ProducerRecord<>(
                        source, partition, null, isUnreadable ? "?" : events.getLast()));
          }
        }
      }
    }
    run(
        postgres,
        "INSERT INTO log SELECT * FROM json_populate_recordset(NULL::log, '%s'); ANALYZE log"
            .formatted(events));
  }

  /** A batch begins after all earlier times, so no verdict depends on how long the test rests. */
  private String event(String source, int partition) {
    Instant time =
        Instant.parse("2024-03-25T00:00:00Z")
            .plusSeconds(60L * (sent - (sent % BATCH_OFFSETS == 0 ? 0 : random.nextInt(24))));
    boolean isAhead = sent % 1000 == 1;
    boolean isLate =
        !isAhead
            && time.plus(DELAY)
                .isBefore(greatest.merge(source + partition, time, (a, b) -> a.isAfter(b) ? a : b));
    return """
    {"source": "%s", "p": %d, "o": %d, "late": %b, "cart_id": %d, "amount": %d.25, "ts": "%s"}\
    """
        .formatted(
            source,
            partition,
            sent,
            isLate,
            sent + random.nextInt(20),
            random.nextInt(500),
            isAhead ? "2200-01-01" : time);
  }

  private List<List<String>> assertAgree(Connection sql, Connection postgres) throws SQLException {
    run(sql, "SET TIME ZONE 'UTC'");
    List<String> watermarks = new ArrayList<>();
    for (String source : SOURCES) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        run(sql, "SELECT wait_for_offset('%s', %d, %d)".formatted(source, partition, sent - 1));
      }
    }
    run(sql, "BEGIN");
    for (String source : SOURCES) {
      watermarks.add(
          "timestamptz '%s'"
              .formatted(
                  run(
                      sql,
                      "SELECT watermark FROM tidemark.sources WHERE name = '%s'"
                          .formatted(source))));
      assertThat(
              run(
                  postgres,
                  "SELECT max(ts) - %s < '30 minutes' FROM %s WHERE ts < now()"
                      .formatted(watermarks.getLast(), source)))
          .isEqualTo("t");
    }
    List<List<String>> rows = contents(sql);
    run(sql, "COMMIT");
    String isClosed =
        "day < (%s AT TIME ZONE 'Europe/Berlin')::date".formatted(watermarks.getLast());
    assertThat(rows)
        .noneMatch(List::isEmpty)
        .containsExactly(
            Rows.of(
                postgres,
                "SELECT * FROM abandoned_carts WHERE ts < %s AND ts + '30 minutes' < %s"
                    .formatted(watermarks.getFirst(), watermarks.getLast())),
            Rows.of(postgres, "SELECT * FROM closed_days WHERE " + isClosed),
            Rows.of(
                postgres,
                "SELECT * FROM (SELECT (ts AT TIME ZONE 'Europe/Berlin')::date AS day, sum(amount) FROM log"
                    + " WHERE late AND source = 'purchases' GROUP BY 1) AS late WHERE "
                    + isClosed),
            Rows.of(postgres, "SELECT source, count(*) FROM log WHERE late GROUP BY 1"));
    assertThat(Rows.of(sql, "SELECT * FROM tidemark.late_events"))
        .allMatch(
            Set.copyOf(Rows.of(postgres, "SELECT source, p, o, ts FROM log WHERE late"))::contains);
    return rows;
  }

  private static List<List<String>> contents(Connection sql) throws SQLException {
    return List.of(
        Rows.of(sql, "SELECT * FROM abandoned_carts"),
        Rows.of(sql, "SELECT * FROM closed_days"),
        Rows.of(sql, "SELECT * FROM unbooked"),
        Rows.of(sql, "SELECT name, late_events FROM tidemark.failures WHERE late_events > 0"));
  }
}
