package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupTest {
  private static final int EVENTS = 150_000;
  private static final String COUNT = "SELECT sum(sales) FROM by_item";
  private static final List<String> RELATIONS =
      List.of(
          "by_item",
          "by_kind",
          "best",
          "kinds",
          "tidemark.source_offsets",
          "tidemark.rejected_events",
          "tidemark.users");

  @TempDir Path dir;

  @Test
  void restoredClusterEqualsItsSourceAtThatEpochAndGoesOnFromItsOffsets() throws Exception {
    Path backup = dir.resolve("backup");
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"))) {
      kafka.createTopic("sales", 1);
      produce(kafka, 0);
      Map<String, List<String>> atBackup;
      Map<String, List<String>> later;
      try (LocalCluster source =
              LocalCluster.start(dir.resolve("source"), LocalCluster.Options.SMALL);
          Connection sql = source.connect(0)) {
        define(sql, kafka);
        await(sql, COUNT, "" + EVENTS);
        run(sql, "ALTER SOURCE sales PAUSE");
        produce(kafka, EVENTS);
        String epoch = run(sql, "SELECT pin_epoch()");
        atBackup = contents(sql);
        later = goOn(sql);

        Commands.run(
                Commands.tidemark(
                    "backup",
                    "--gateway=" + source.sqlPort(1),
                    "--epoch=" + epoch,
                    "--dir=" + backup))
            .checkedOutput();
      }
      kafka.expire("sales", EVENTS);

      try (LocalCluster restored =
          LocalCluster.start(
              dir.resolve("restored"),
              LocalCluster.Options.SMALL.withNodes(4),
              Map.of(),
              "--restore=" + backup)) {
        try (Connection sql = restored.connect(3)) {
          assertThat(contents(sql)).isEqualTo(atBackup);
          assertThat(goOn(sql)).isEqualTo(later);
        }
        restored.killAll();
        restored.restart();
        try (Connection sql = restored.connect(0)) {
          assertThat(contents(sql)).isEqualTo(later);
        }
      }
    }

    try (RandomAccessFile file =
        new RandomAccessFile(backup.resolve("shard-00003.gz").toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(0);
    }
    Commands.Result damaged =
        Commands.run(
            Commands.tidemark(
                "cluster",
                "up",
                "--dir=" + dir.resolve("third"),
                "--base-port=" + FreePorts.range(30),
                "--restore=" + backup));
    assertThat(damaged.status()).isNotZero();
    assertThat(damaged.errors()).contains("shard-00003.gz is missing or damaged");
  }

  @Test
  void aViewThatIsBehindHoldsUpNoBackupAndCatchesUpFromIt() throws Exception {
    Path backup = dir.resolve("backup");
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"))) {
      kafka.createTopic("sales", 1);
      try (LocalCluster source =
              LocalCluster.start(dir.resolve("source"), LocalCluster.Options.SMALL);
          Connection sql = source.connect(0)) {
        define(sql, kafka);
        run(
            sql,
            """
            CREATE MATERIALIZED VIEW costly AS
              SELECT sum(length(regexp_replace(repeat(md5(buyer), 16), '([a-f]+)([0-9]+)', '\\2\\1', 'g'))) FROM sales
            """);
        produce(kafka, 0);
        await(sql, COUNT, "" + EVENTS);
        assertFails(sql, "TABLE costly", "57P03");
        String epoch = run(sql, "SELECT pin_epoch() + 0 * length(backup_origin())");
        run(sql, "SET read_epoch = " + epoch);
        assertFails(sql, "TABLE costly", "55000");

        Commands.run(
                Commands.tidemark(
                    "backup",
                    "--gateway=" + source.sqlPort(1),
                    "--epoch=" + epoch,
                    "--dir=" + backup))
            .checkedOutput();
      }
      kafka.expire("sales", EVENTS);

      try (LocalCluster restored =
              LocalCluster.start(
                  dir.resolve("restored"),
                  LocalCluster.Options.SMALL,
                  Map.of(),
                  "--restore=" + backup);
          Connection sql = restored.connect(0)) {
        await(sql, "SELECT state FROM tidemark.relations WHERE name = 'costly'", "live");
        assertThat(run(sql, "TABLE costly")).isEqualTo("" + 32L * 16 * EVENTS);
      }
    }
  }

  private static void assertFails(Connection sql, String query, String code) {
    assertThatThrownBy(() -> run(sql, query))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(code));
  }

  private static void define(Connection sql, KafkaBroker kafka) throws SQLException {
    run(
        sql,
        """
        CREATE SOURCE sales (item BIGINT, buyer TEXT, price NUMERIC(8, 2))
          WITH (connector = 'kafka', brokers = '%s', topic = 'sales', format = 'json', on_error = 'reject');
        CREATE TABLE kinds (digit BIGINT PRIMARY KEY, kind TEXT);
        CREATE MATERIALIZED VIEW by_item AS
          SELECT item, count(*) AS sales, count(DISTINCT buyer) AS buyers, sum(price) AS revenue FROM sales GROUP BY item;
        CREATE MATERIALIZED VIEW by_kind AS
          SELECT kind, sum(buyers), min(revenue) FROM by_item JOIN kinds ON digit = item %% 10 GROUP BY kind;
        CREATE MATERIALIZED VIEW best AS SELECT item, revenue FROM by_item ORDER BY revenue DESC, item LIMIT 5;
        CREATE USER reader;
        INSERT INTO kinds SELECT n, 'kind ' || n %% 3 FROM generate_series(0, 9) AS n
        """
            .formatted(kafka.address()));
  }

  /** Makes changes that come out right only with all of the operators' state. */
  private static Map<String, List<String>> goOn(Connection sql) throws Exception {
    run(sql, "ALTER SOURCE sales RESUME");
    run(sql, "UPDATE kinds SET kind = 'other' WHERE digit > 6");
    await(sql, "SELECT next_offset FROM tidemark.source_offsets", "" + 2 * (EVENTS + 1));
    assertThat(run(sql, COUNT)).isEqualTo("" + 2 * EVENTS);
    return contents(sql);
  }

  private static Map<String, List<String>> contents(Connection sql) throws SQLException {
    Map<String, List<String>> all = new TreeMap<>();
    for (String relation : RELATIONS) {
      all.put(relation, Rows.of(sql, "SELECT * FROM " + relation));
    }
    return all;
  }

  private static void produce(KafkaBroker kafka, int first) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      var _ = producer.send(new ProducerRecord<>("sales", "not JSON"));
      for (int n = first; n < first + EVENTS; n++) {
        String event =
            "{\"item\": %d, \"buyer\": \"%s\", \"price\": %d.25}"
                .formatted(n % 70_001, "b".repeat(60) + n % 3, n % 977);
        var _ = producer.send(new ProducerRecord<>("sales", event));
      }
    }
  }
}
