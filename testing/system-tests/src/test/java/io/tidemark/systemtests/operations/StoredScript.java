package io.tidemark.systemtests.operations;

import static io.tidemark.testkit.Waiting.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hamcrest.Matchers.equalTo;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionTimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the scripts that fill a cluster before it is stored, and check it afterwards. Each line is a
 * step, named by its first word. Lines that begin with {@code =} give the rows that it expects.
 */
record StoredScript(LocalCluster cluster, @Nullable KafkaBroker kafka, Path dir) {
  void run(String script) throws Exception {
    String text = kafka == null ? script : script.replace("$BROKERS", kafka.address());
    try (Connection sql = cluster.connect(0)) {
      for (String step : text.split("\n(?!= )", -1)) {
        if (!step.isBlank() && !step.startsWith("#")) {
          String[] words = step.lines().findFirst().orElseThrow().split(" ", 2);
          List<String> rows =
              step.lines()
                  .skip(1)
                  .map(row -> row.substring(2).replace(" | ", "|"))
                  .sorted()
                  .toList();
          try {
            run(sql, words[0], words[words.length - 1], rows);
          } catch (ConditionTimeoutException e) {
            List<String> sources = Rows.of(sql, "SELECT name, state, error FROM tidemark.sources");
            throw new AssertionError(step + "\n" + e.getMessage() + "\n" + sources, e);
          } catch (SQLException | AssertionError e) {
            throw new AssertionError(step + "\n" + e.getMessage(), e);
          }
        }
      }
    }
  }

  private void run(Connection sql, String verb, String rest, List<String> rows) throws Exception {
    String[] words = rest.split(" ", 2);
    switch (verb) {
      case "sql" -> Sql.run(sql, rest);
      case "query" -> assertThat(Rows.of(sql, rest)).isEqualTo(rows);
      case "same" ->
          assertThat(Rows.of(sql, "TABLE " + words[0]))
              .isNotEmpty()
              .isEqualTo(Rows.of(sql, words[1]));
      case "await" -> await(sql, rest, rows);
      case "fails" ->
          assertThatThrownBy(() -> Sql.run(sql, words[1]))
              .isInstanceOfSatisfying(
                  SQLException.class,
                  e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(words[0]));
      case "accept" -> accept(sql, List.of(rest.split(" ", -1)));
      case "repeat" -> {
        for (int left = Integer.parseInt(words[0]); left > 0; left--) {
          Sql.run(sql, words[1]);
        }
      }
      case "begin" -> Thread.ofPlatform().daemon().start(() -> runUntilKilled(rest));
      case "backup" -> StoredArchives.backUp(cluster, dir);
      case "topic" -> requireNonNull(kafka).createTopic(rest, 1);
      case "send" -> send(words[0], words[1].split(" ", 2));
      case "expire" -> requireNonNull(kafka).expire(words[0], Long.parseLong(words[1]));
      default -> throw new IllegalArgumentException("unknown step: " + verb);
    }
  }

  static List<String> marked(Connection sql) throws SQLException {
    return Rows.of(sql, "SELECT DISTINCT name FROM tidemark.marks");
  }

  /** Checks that the upgrade has marked just these relations, and accepts their state. */
  static void accept(Connection sql, List<String> expected) throws SQLException {
    assertThat(marked(sql)).containsExactlyInAnyOrderElementsOf(expected);
    for (String name :
        Rows.of(sql, "SELECT DISTINCT name FROM tidemark.marks WHERE kind <> 'sink'")) {
      assertThatThrownBy(() -> Sql.run(sql, "TABLE " + name)).hasMessageContaining("ACCEPT STATE");
    }
    Sql.run(sql, "ALTER CLUSTER ACCEPT STATE");
    assertThat(marked(sql)).isEmpty();
  }

  /** Repeats a query until it gives the rows. Its relations may be behind, or not yet published. */
  static void await(Connection sql, String query, List<String> rows) throws SQLException {
    eventually()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsMatching(e ->
            e instanceof SQLException error
                && List.of("57P03", "42P01").contains(error.getSQLState()))
        .until(() -> Rows.of(sql, query), equalTo(rows));
  }

  private void runUntilKilled(String statement) {
    try (Connection other = cluster.connect(1)) {
      Sql.run(other, statement);
    } catch (SQLException e) {
      System.out.println(statement + " has ended with: " + e.getMessage());
    }
  }

  private void send(String topic, String[] keyAndValue) throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", requireNonNull(kafka).address()),
            new StringSerializer(),
            new StringSerializer())) {
      String value = keyAndValue.length > 1 ? keyAndValue[1] : null;
      producer.send(new ProducerRecord<>(topic, keyAndValue[0], value)).get();
    }
  }
}
