package io.tidemark.systemtests.recovery;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hamcrest.Matchers.not;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@Tag("timed")
class PinsAndStalenessTest {
  private static final String TOTAL = "SELECT total FROM totals";

  /** Long enough for an epoch that nobody holds to be collected. */
  private static final Duration COLLECTION = Duration.ofSeconds(6);

  @Test
  void pinsAndTransactionsKeepTheirEpochThroughADropAndTheLossOfANode(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
        Connection pinner = cluster.connect(0);
        Connection inTransaction = cluster.connect(1);
        Connection other = cluster.connect(2)) {
      run(pinner, "CREATE TABLE t (n INT)");
      run(pinner, "CREATE MATERIALIZED VIEW totals AS SELECT sum(n) AS total FROM t");
      run(pinner, "INSERT INTO t VALUES (1)");
      String pin = run(pinner, "SELECT pin_epoch()");
      run(pinner, "INSERT INTO t VALUES (10)");
      run(inTransaction, "BEGIN");
      assertThat(run(inTransaction, TOTAL)).isEqualTo("11");
      run(pinner, "INSERT INTO t VALUES (100)");
      assertThat(run(pinner, "DROP TABLE t CASCADE")).isEmpty();

      cluster.kill(0);
      Thread.sleep(COLLECTION);
      assertThat(run(inTransaction, TOTAL)).isEqualTo("11");
      assertThat(run(other, TOTAL)).isEqualTo("error 42P01");
      run(other, "SET read_epoch = " + pin);
      assertThat(run(other, TOTAL)).isEqualTo("1");
      assertThat(run(other, "SELECT current_epoch()")).isEqualTo(pin);

      cluster.restart();
      try (Connection returned = cluster.connect(0)) {
        run(returned, "SET read_epoch = " + pin);
        assertThat(run(returned, TOTAL)).isEqualTo("1");
        run(returned, "RESET read_epoch");
        assertThat(run(returned, "SELECT release_epoch(" + pin + ")")).isEqualTo("t");
      }
      assertThat(run(other, TOTAL)).isEqualTo("error 72000");
      assertThat(run(inTransaction, TOTAL)).isEqualTo("11");
    }
  }

  @Test
  void aPausedSourceAndAStoppedBrokerCountAsTrailing(@TempDir Path dir) throws Exception {
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
        Connection admin = cluster.connect(0);
        Connection strict = cluster.connect(1)) {
      kafka.createTopic("s", 1);
      run(
          admin,
          "CREATE SOURCE s (n INT) WITH (connector = 'kafka', brokers = '%s', topic = 's', format = 'json')"
              .formatted(kafka.address()));
      run(admin, "CREATE MATERIALIZED VIEW totals AS SELECT sum(n) AS total FROM s");
      run(strict, "SET max_staleness = '2s'");
      produce(kafka, 1);
      assertThat(run(admin, "SELECT wait_for_offset('s', 0, 0)")).isEqualTo("t");
      assertThat(run(admin, TOTAL)).isEqualTo("1");
      Thread.sleep(Duration.ofSeconds(3));
      awaitAnswer(strict, "1");

      run(admin, "ALTER SOURCE s PAUSE");
      produce(kafka, 10);
      run(admin, "SET statement_timeout = '3s'");
      assertThat(run(admin, "SELECT wait_for_offset('s', 0, 1)")).isEqualTo("error 57014");
      run(admin, "RESET statement_timeout");
      assertThat(run(strict, TOTAL)).isEqualTo("error 57P03");
      assertThat(run(admin, TOTAL)).isEqualTo("1");
      run(admin, "ALTER SOURCE s RESUME");
      assertThat(run(admin, "SELECT wait_for_offset('s', 0, 1)")).isEqualTo("t");
      awaitAnswer(strict, "11");

      kafka.kill();
      Thread.sleep(Duration.ofSeconds(3));
      assertThat(run(strict, TOTAL)).isEqualTo("error 57P03");
      assertThat(run(admin, "SELECT wait_for_offset('s', 0, 1)")).isEqualTo("error 57P03");
      assertThat(run(admin, TOTAL)).isEqualTo("11");
      kafka.restart();
      produce(kafka, 100);
      assertThat(run(admin, "SELECT wait_for_offset('s', 0, 2)")).isEqualTo("t");
      awaitAnswer(strict, "111");
    }
  }

  /** Allows refusals, as a slow machine may really trail, but no other answer. */
  private static void awaitAnswer(Connection connection, String expected) {
    String answer = eventually().until(() -> run(connection, TOTAL), not("error 57P03"));
    assertThat(answer).isEqualTo(expected);
  }

  private static void produce(KafkaBroker kafka, int n) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>("s", "{\"n\": " + n + "}")).get();
    }
  }

  /** Returns the first value, nothing if there is none, or the error's code. */
  private static String run(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "";
      }
      ResultSet rows = statement.getResultSet();
      rows.next();
      return rows.getString(1);
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }
}
