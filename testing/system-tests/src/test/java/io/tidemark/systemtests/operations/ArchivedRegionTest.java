package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.ArchiveRig.awaitArchived;
import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.S3Server;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The loss of a region, whose sources have archives in S3 and feed joins and windows. */
@Timeout(600)
class ArchivedRegionTest {
  private static final String SCHEMA =
      "syntax = \"proto3\"; message Sale { int64 id = 1; int64 shop = 2; string ts = 3; }";

  private static final Map<String, String> VIEWS =
      Map.of(
          "joined",
          "AS SELECT name, count(*) AS n, sum(s.id) FROM sales s JOIN shops ON shop = shops.id GROUP BY 1",
          "paired",
          "AS SELECT count(*), sum(s.id) FROM sales s JOIN refunds r ON s.id = r.id",
          "minutes",
          "WITH (late_events = 'skip') AS SELECT date_trunc('minute', ts) AS minute, count(*) FROM sales GROUP BY 1 EMIT ON WINDOW CLOSE",
          "recent",
          "WITH (late_events = 'skip') AS SELECT id, count(*) OVER (PARTITION BY shop ORDER BY ts RANGE INTERVAL '1 minute' PRECEDING) FROM sales");

  @TempDir Path dir;

  @Test
  void viewsThatAreMadeFromTheArchiveEqualThoseThatSawTheEventsCome() throws Exception {
    try (S3Server s3 = new S3Server(dir.resolve("s3"));
        FakeRegistry registry = new FakeRegistry()) {
      registry.addVersion("sales-value", SCHEMA);
      int schema = registry.register(SCHEMA);
      runOriginal(s3, registry, schema);
      try (ArchiveRig mirror = new ArchiveRig(dir.resolve("mirror"));
          LocalCluster heir =
              LocalCluster.start(
                  dir.resolve("heir"),
                  LocalCluster.Options.SMALL.withNodes(2),
                  s3.environment(),
                  "--restore=s3://backups/shop",
                  "--paused");
          Connection sql = heir.connect(0)) {
        createTopics(mirror, 3);
        sell(mirror, schema, 2, 0, 300);
        sell(mirror, schema, 3, 300, 900);
        mirror.produce("refunds", 1, 0, 200);
        nameShops(mirror, "old");
        nameShops(mirror, "new");
        for (String source : List.of("sales", "refunds", "shops")) {
          run(
              sql,
              "ALTER SOURCE %s SET (brokers = '%s')".formatted(source, mirror.kafka.address()));
          run(sql, "ALTER SOURCE %s RESUME WITH (mirror = 'same_offsets')".formatted(source));
        }
        run(sql, "ALTER SOURCE sales RESUME ARCHIVE");
        run(sql, "ALTER SOURCE refunds RESUME ARCHIVE");
        await(sql, "SELECT min(name) || max(name) || sum(n) FROM joined", "new 0new 4900");
        awaitArchived(sql, "sales", 900);
        awaitArchived(sql, "refunds", 200);
        compareBackfills(mirror, sql);
        for (LocalCluster.Member node : heir.members()) {
          assertThat(node.logFile()).content().doesNotContain(S3Server.SECRET);
        }
      }
    }
  }

  private void runOriginal(S3Server s3, FakeRegistry registry, int schema) throws Exception {
    String store = S3Server.options("127.0.0.1:" + s3.port());
    String archive = store.replaceAll("(\\w+ = )", "archive_$1") + ", archive = 's3://backups/";
    try (ArchiveRig rig = new ArchiveRig(dir.resolve("kafka"));
        LocalCluster original =
            LocalCluster.start(dir.resolve("original"), LocalCluster.Options.SMALL.withNodes(1));
        Connection sql = original.connect(0)) {
      createTopics(rig, 2);
      run(
          sql,
          rig.source(
              "sales",
              "id bigint, shop bigint, ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND",
              "format = 'protobuf', registry = '%s', %ssales'".formatted(registry.url(), archive)));
      run(sql, rig.source("refunds", "id bigint", "format = 'json', " + archive + "refunds'"));
      run(
          sql,
          rig.source(
              "shops", "id bigint PRIMARY KEY, name text", "format = 'json', envelope = 'upsert'"));
      for (var view : VIEWS.entrySet()) {
        run(sql, "CREATE MATERIALIZED VIEW %s %s".formatted(view.getKey(), view.getValue()));
      }
      sell(rig, schema, 2, 0, 300);
      try (Admin admin = rig.kafka.admin()) {
        admin.createPartitions(Map.of("sales", NewPartitions.increaseTo(3))).all().get();
      }
      sell(rig, schema, 3, 300, 600);
      rig.produce("refunds", 1, 0, 100);
      nameShops(rig, "old");
      await(sql, "SELECT sum(n) FROM joined", "600");
      awaitArchived(sql, "sales", 600);
      awaitArchived(sql, "refunds", 100);
      compareBackfills(rig, sql);

      assertThat(Rows.of(sql, "SHOW CREATE SOURCE sales").toString())
          .contains("archive_endpoint")
          .doesNotContain(S3Server.SECRET);
      run(sql, "ALTER SOURCE refunds SET (archive_secret_access_key = 'a-wrong-one')");
      await(sql, "SELECT state FROM tidemark.archives WHERE source = 'refunds'", "unreachable");
      assertThatThrownBy(() -> run(sql, "CREATE MATERIALIZED VIEW v AS TABLE refunds"))
          .hasMessageContaining("archive")
          .hasMessageNotContaining("a-wrong-one");
      run(
          sql,
          "ALTER SOURCE refunds SET (archive_secret_access_key = '%s')".formatted(S3Server.SECRET));
      assertThat(Rows.of(sql, "TABLE tidemark.audit_log").toString())
          .doesNotContain(S3Server.SECRET, "a-wrong-one");

      run(sql, "CREATE BACKUP offsite WITH (url = 's3://backups/shop', %s)".formatted(store));
      await(sql, "SELECT newest_epoch IS NOT NULL FROM tidemark.backups", "t");
      original.killAll();
    }
  }

  private static void compareBackfills(ArchiveRig rig, Connection sql) throws Exception {
    rig.expire("sales", 3);
    rig.expire("refunds", 1);
    for (var view : VIEWS.entrySet()) {
      run(sql, "CREATE MATERIALIZED VIEW again " + view.getValue());
      // A watermark may still move, so one epoch is asked about both.
      assertThat(
              run(
                  sql,
                  "SELECT (SELECT count(*) > 0 FROM again) AND NOT EXISTS ((TABLE again EXCEPT ALL TABLE %1$s) UNION ALL (TABLE %1$s EXCEPT ALL TABLE again))"
                      .formatted(view.getKey())))
          .as(view.getKey())
          .isEqualTo("t");
      run(sql, "DROP MATERIALIZED VIEW again");
    }
  }

  private static void createTopics(ArchiveRig rig, int partitionsOfSales) {
    rig.createTopic("sales", partitionsOfSales);
    rig.createTopic("refunds", 1);
    rig.kafka.createTopic("shops", 1, Map.of("cleanup.policy", "compact"));
  }

  /** One sale in 50 comes an hour late. */
  private static void sell(ArchiveRig rig, int schema, int partitions, int from, int to) {
    try (var producer = rig.producer(Map.of())) {
      for (int id = from; id < to; id++) {
        long millis = ArchiveRig.FIRST_MILLIS + 1000L * (id % 50 == 49 ? id - 3600 : id);
        byte[] time = Instant.ofEpochMilli(millis).toString().getBytes(UTF_8);
        ByteBuffer value = ByteBuffer.allocate(13 + time.length).putInt(1, schema).position(6);
        value.put(new byte[] {8, (byte) (id | 0x80), (byte) (id >> 7), 16, (byte) (id % 5)});
        value.put(new byte[] {26, (byte) time.length}).put(time);
        var _ = producer.send(new ProducerRecord<>("sales", id % partitions, null, value.array()));
      }
    }
  }

  private static void nameShops(ArchiveRig rig, String name) {
    try (var producer = rig.producer(Map.of())) {
      for (int id = 0; id < 5; id++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "shops",
                    "{\"id\": %d}".formatted(id).getBytes(UTF_8),
                    "{\"id\": %d, \"name\": \"%s %1$d\"}".formatted(id, name).getBytes(UTF_8)));
      }
    }
  }
}
