package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The manual's recipes give PostgreSQL's rows, through all that can happen to a cluster. */
@Timeout(300)
class RecipesTest {
  private static final int BATCH_EVENTS = 3000;
  private static final List<String> VIEWS = List.of("fast_cards", "impossible_travel");

  @TempDir Path dir;
  private final Random random = new Random(1);
  private int sent;

  @Test
  void throughAKillAMoveAPinAReplacementAndARestore() throws Exception {
    List<String> recipes = recipesOver("card_uses");
    Path backup = dir.resolve("backup");
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect()) {
      kafka.createTopic("card_uses", 1);
      run(postgres, "SET TIME ZONE 'UTC'");
      run(postgres, recipes.getFirst().replace("SOURCE", "TABLE").replaceAll("(?s)WITH .*", ""));
      try (LocalCluster cluster =
              LocalCluster.start(dir.resolve("first"), LocalCluster.Options.SMALL.withNodes(4));
          Connection sql = cluster.connect(0)) {
        run(sql, recipes.getFirst().replace("localhost:9092", kafka.address()));
        send(kafka, postgres);
        for (String view : recipes.subList(1, recipes.size())) {
          define(view, sql, postgres);
        }
        List<List<String>> atPin = assertAgree(sql, postgres);
        String epoch = run(sql, "SELECT pin_epoch()");

        send(kafka, postgres);
        run(sql, "SELECT drain_nodes('%s')".formatted(cluster.members().getLast().name()));
        assertAgree(sql, postgres);
        send(kafka, postgres);
        cluster.kill(1);
        assertAgree(sql, postgres);

        String replacement = recipes.get(1).replace("CREATE", "CREATE OR REPLACE");
        define(replacement.replace("10 minutes", "20 minutes"), sql, postgres);
        assertAgree(sql, postgres);
        run(sql, "SET read_epoch = " + epoch);
        assertThat(contents(sql)).isEqualTo(atPin);
        Commands.run(
                Commands.tidemark("backup", "--gateway=" + cluster.sqlPort(0), "--dir=" + backup))
            .checkedOutput();
      }
      kafka.expire("card_uses", sent);
      send(kafka, postgres);
      try (LocalCluster restored =
              LocalCluster.start(
                  dir.resolve("restored"),
                  LocalCluster.Options.SMALL,
                  Map.of(),
                  "--restore=" + backup);
          Connection sql = restored.connect(0)) {
        assertAgree(sql, postgres);
      }
    }
  }

  @Test
  void aRateThatComesChangesOrGoesCorrectsItsSales() throws Exception {
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("nodes"), LocalCluster.Options.SMALL.withNodes(3));
        Connection sql = cluster.connect(0)) {
      kafka.createTopic("foreign_sales", 1);
      for (String recipe : recipesOver("foreign_sales")) {
        run(sql, recipe.replace("localhost:9092", kafka.address()));
      }
      produce(
          kafka,
          "foreign_sales",
          IntStream.rangeClosed(1, 4)
              .mapToObj(
                  "{\"seller_id\": 1, \"currency\": \"EUR\", \"amount\": 100, \"ts\": \"2027-01-0%dT00:00:00Z\"}"
                      ::formatted)
              .toList());
      run(sql, "SELECT wait_for_offset('foreign_sales', 0, 3)");
      String total = "SELECT concat(dollars, '/', without_rate) FROM seller_dollars";
      assertThat(run(sql, total)).isEqualTo("/4");
      run(
          sql,
          "INSERT INTO rates VALUES ('EUR', '2027-01-02 00:00Z', 1.1), ('EUR', '2027-01-04 00:00Z', 1.3)");
      assertThat(run(sql, total)).isEqualTo("350.00/1");
      run(sql, "UPDATE rates SET rate = 1.2 WHERE rate = 1.1");
      assertThat(run(sql, total)).isEqualTo("370.00/1");
      run(sql, "DELETE FROM rates WHERE rate = 1.3");
      assertThat(run(sql, total)).isEqualTo("360.00/1");
    }
  }

  /** Returns the page's blocks of SQL that mention a source. */
  static List<String> recipesOver(String source) throws IOException {
    return Pattern.compile("(?s)```sql\n(.*?)```")
        .matcher(Files.readString(Commands.home().resolve("docs/recipes.md")))
        .results()
        .map(block -> block.group(1))
        .filter(statement -> statement.contains(source))
        .toList();
  }

  private static void define(String view, Connection sql, Connection postgres) throws SQLException {
    run(sql, view);
    run(postgres, view.replace("MATERIALIZED", ""));
  }

  /** Sends uses in no order, with ties, and with one card far busier than the others. */
  private void send(KafkaBroker kafka, Connection postgres) throws SQLException {
    List<String> events = new ArrayList<>();
    while (events.size() < BATCH_EVENTS) {
      events.add(
          """
          {"id": %d, "card": "c%d", "amount": %d.25, "lat": %s, "lon": %d, "ts": "%s"}\
          """
              .formatted(
                  sent++,
                  random.nextInt(4) == 0 ? 0 : random.nextInt(200),
                  random.nextInt(500),
                  random.nextInt(20) == 0 ? "null" : "5" + random.nextInt(3),
                  random.nextInt(3),
                  Instant.parse("2027-01-01T00:00:00Z").plusSeconds(30L * random.nextInt(2000))));
    }
    produce(kafka, "card_uses", events);
    run(
        postgres,
        "INSERT INTO card_uses SELECT * FROM json_populate_recordset(NULL::card_uses, '%s')"
            .formatted(events));
  }

  private static void produce(KafkaBroker kafka, String topic, List<String> events) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      for (String event : events) {
        var _ = producer.send(new ProducerRecord<>(topic, event));
      }
    }
  }

  private List<List<String>> assertAgree(Connection sql, Connection postgres) throws SQLException {
    run(sql, "SET TIME ZONE 'UTC'");
    run(sql, "SELECT wait_for_offset('card_uses', 0, %d)".formatted(sent - 1));
    List<List<String>> rows = contents(sql);
    assertThat(rows).isEqualTo(contents(postgres)).noneMatch(List::isEmpty);
    return rows;
  }

  private static List<List<String>> contents(Connection sql) throws SQLException {
    List<List<String>> all = new ArrayList<>();
    for (String view : VIEWS) {
      all.add(Rows.of(sql, "SELECT * FROM " + view));
    }
    return all;
  }
}
