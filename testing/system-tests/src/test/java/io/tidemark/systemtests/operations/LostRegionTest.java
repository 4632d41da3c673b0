package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class LostRegionTest {
  private static final String FOLLOW = "ALTER SOURCE orders RESUME WITH (mirror = 'same_offsets')";
  private static final String TOTALS = "SELECT n || ' ' || total FROM revenue";
  private static final long FIRST_MILLIS = 1_700_000_000_000L;

  @TempDir Path dir;

  @Test
  void theManualsDrillGoesOnFromAMirrorWithExactTotals() throws Exception {
    String url = "file://" + dir.resolve("backup");
    try (KafkaBroker mirror = KafkaBroker.start(dir.resolve("mirror"))) {
      try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
          LocalCluster original =
              LocalCluster.start(dir.resolve("original"), LocalCluster.Options.SMALL.withNodes(1));
          Connection sql = original.connect(0)) {
        createOrders(kafka, Map.of());
        produce(kafka, 0, 500, id -> id);
        run(
            sql,
            "CREATE SOURCE orders (id bigint) WITH (connector = 'kafka', brokers = '%s', topic = 'orders', format = 'json')"
                .formatted(kafka.address()));
        run(
            sql,
            "CREATE MATERIALIZED VIEW revenue AS SELECT count(*) AS n, sum(id) AS total FROM orders");
        // The original's leaders are then numbered higher than the mirror's.
        kafka.restart();
        produce(kafka, 500, 1000, id -> id);
        await(sql, TOTALS, totalsOf(1000));
        run(sql, "CREATE BACKUP offsite WITH (url = '%s')".formatted(url));
        await(sql, "SELECT newest_epoch IS NOT NULL FROM tidemark.backups", "t");
        original.killAll();
      }

      String[] restore =
          drill(0).strip().replaceFirst(".*--restore \\S+", "--restore=" + url).split(" ", -1);
      try (LocalCluster copy =
              LocalCluster.start(
                  dir.resolve("copy"), LocalCluster.Options.SMALL.withNodes(2), Map.of(), restore);
          Connection sql = copy.connect(0)) {
        assertThat(copy.output()).contains("sources are paused");
        assertThat(run(sql, TOTALS)).isEqualTo(totalsOf(1000));
        String[] steps =
            drill(1).strip().replace("mirror1:9092", mirror.address()).split(";\n?", 0);
        run(sql, steps[0]);
        assertRefused(sql, FOLLOW, "cannot be compared");

        createOrders(mirror, Map.of());
        await(sql, "SELECT error LIKE '%RESUME WITH (mirror%' FROM tidemark.sources", "t");
        produce(mirror, 0, 990, id -> id);
        assertRefused(sql, FOLLOW, "has not reached");
        produce(mirror, 990, 1100, id -> id == 997 ? 0 : id);
        assertRefused(sql, FOLLOW, "of partition 1 differ");
        assertRefused(sql, "ALTER SOURCE orders RESUME", "same_offsets");

        recreate(mirror);
        produce(mirror, 0, 1100, id -> id);
        mirror.expire("orders", 500);
        assertRefused(sql, FOLLOW, "no longer has");

        recreate(mirror);
        produce(mirror, 0, 1100, id -> id);
        run(sql, steps[1]);
        run(sql, steps[2]);
        await(sql, TOTALS, totalsOf(1100));

        copy.killAll();
        produce(mirror, 1100, 1200, id -> id);
        copy.restart();
        try (Connection again = copy.connect(1)) {
          await(again, TOTALS, totalsOf(1200));
          run(again, FOLLOW);
          run(
              again,
              "CREATE OR REPLACE MATERIALIZED VIEW revenue AS SELECT count(id) AS n, sum(id + 1) - count(id) AS total FROM orders");
          assertThat(run(again, TOTALS)).isEqualTo(totalsOf(1200));
          assertThat(run(again, "SELECT state FROM tidemark.sources")).isEqualTo("running");
        }
      }
    }
  }

  @Test
  void aMirrorNeedsTheTimesThatAreReadAndTheUsersWordForWhatHasExpired() throws Exception {
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1));
        Connection sql = cluster.connect(0)) {
      createOrders(kafka, Map.of());
      produce(kafka, 0, 100, id -> id);
      run(
          sql,
          "CREATE SOURCE orders (id bigint, at timestamptz) WITH (connector = 'kafka', brokers = '%s', topic = 'orders', format = 'json', timestamp_column = 'at')"
              .formatted(kafka.address()));
      run(
          sql,
          "CREATE MATERIALIZED VIEW revenue AS SELECT count(*) AS n, sum(id) AS total, max(at) FROM orders");
      await(sql, TOTALS, totalsOf(100));
      run(sql, "ALTER SOURCE orders PAUSE");
      String vouched = FOLLOW.replace(")", ", history = 'available')");

      recreate(kafka, Map.of("message.timestamp.type", "LogAppendTime"));
      produce(kafka, 0, 100, id -> id);
      assertRefused(sql, FOLLOW, "other times");
      assertRefused(sql, vouched, "other times");

      recreate(kafka);
      produce(kafka, 0, 100, id -> id);
      produce(kafka, 80, 110, id -> id);
      assertRefused(sql, FOLLOW, "at offset 49 of partition 0 again at 59");

      recreate(kafka);
      produce(kafka, 0, 110, id -> id);
      kafka.expire("orders", 50);
      assertRefused(sql, FOLLOW, vouched.replace("orders", "public.orders"));
      run(sql, vouched);
      await(sql, TOTALS, totalsOf(110));
    }
  }

  private static void recreate(KafkaBroker kafka, Map<String, String> settings) throws Exception {
    try (Admin admin = kafka.admin()) {
      admin.deleteTopics(List.of("orders")).all().get();
    }
    createOrders(kafka, settings);
  }

  /** The records' times are old, so they must not expire by them. */
  private static void createOrders(KafkaBroker kafka, Map<String, String> settings) {
    Map<String, String> all = new HashMap<>(settings);
    all.put("retention.ms", "-1");
    kafka.createTopic("orders", 3, all);
  }

  @Test
  void aPausedRestoreStaysAtItsMomentUntilItsSourceIsResumed() throws Exception {
    Path backup = dir.resolve("backup");
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"))) {
      createOrders(kafka, Map.of());
      produce(kafka, 0, 100, id -> id);
      try (LocalCluster original =
              LocalCluster.start(dir.resolve("original"), LocalCluster.Options.SMALL.withNodes(1));
          Connection sql = original.connect(0)) {
        run(
            sql,
            "CREATE SOURCE orders (id bigint) WITH (connector = 'kafka', brokers = '%s', topic = 'orders', format = 'json')"
                .formatted(kafka.address()));
        run(
            sql,
            "CREATE MATERIALIZED VIEW revenue AS SELECT count(*) AS n, sum(id) AS total FROM orders");
        await(sql, TOTALS, totalsOf(100));
        Commands.run(
                original
                    .launcher()
                    .tidemark(
                        "backup", "--gateway=127.0.0.1:" + original.sqlPort(0), "--dir=" + backup))
            .checkedOutput();
      }
      produce(kafka, 100, 150, id -> id);
      try (LocalCluster copy =
              LocalCluster.start(
                  dir.resolve("copy"),
                  LocalCluster.Options.SMALL.withNodes(1),
                  Map.of(),
                  "--restore=" + backup,
                  "--paused");
          Connection sql = copy.connect(0)) {
        await(sql, "SELECT state || ' ' || lag_events FROM tidemark.sources", "paused 50");
        assertThat(run(sql, TOTALS)).isEqualTo(totalsOf(100));
        run(sql, "ALTER SOURCE orders RESUME");
        await(sql, TOTALS, totalsOf(150));
      }
    }
  }

  private static String totalsOf(long events) {
    return events + " " + events * (events - 1) / 2;
  }

  private static void assertRefused(Connection sql, String statement, String reason) {
    assertThatThrownBy(() -> run(sql, statement))
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));
  }

  private static void recreate(KafkaBroker broker) throws Exception {
    recreate(broker, Map.of());
  }

  /** The last partition stays empty. */
  private static void produce(KafkaBroker kafka, int from, int to, IntUnaryOperator values) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int id = from; id < to; id++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "orders",
                    id % 2,
                    FIRST_MILLIS + id,
                    null,
                    "{\"id\": %d}".formatted(values.applyAsInt(id))));
      }
    }
  }

  private static String drill(int block) throws IOException {
    String page = Files.readString(Commands.home().resolve("docs/backup.md"));
    return Pattern.compile("(?s)```\\w+\n(.*?)```")
        .matcher(page.substring(page.indexOf("## A lost region")))
        .results()
        .toList()
        .get(block)
        .group(1);
  }
}
