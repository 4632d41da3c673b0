package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.ArchiveRig.askDuckDb;
import static io.tidemark.systemtests.operations.ArchiveRig.assertFails;
import static io.tidemark.systemtests.operations.ArchiveRig.awaitArchived;
import static io.tidemark.systemtests.operations.ArchiveRig.filesIn;
import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static io.tidemark.testkit.Waiting.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Archives in a folder, on one node. Each test has its own topic and source. */
@Timeout(600)
class ArchiveTest {
  @TempDir static Path dir;
  private static ArchiveRig rig;
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start() throws Exception {
    rig = new ArchiveRig(dir.resolve("kafka"));
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1));
    sql = cluster.connect(0);
  }

  @AfterAll
  static void stop() throws Exception {
    sql.close();
    cluster.close();
    rig.close();
  }

  @Test
  void aBackfillGivesWhatItWouldHadKafkaKeptEverything() throws Exception {
    rig.createTopic("orders", 2);
    run(
        sql,
        rig.source(
            "orders",
            "id bigint, ts timestamptz, k bytea, h jsonb, at timestamptz, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND",
            archiveOf("orders")
                + ", key_column = 'k', headers_column = 'h', timestamp_column = 'at', on_error = 'reject'"));
    String query =
        "WITH (late_events = 'skip') AS SELECT count(*) AS n, sum(id) AS ids, count(k) AS keys, max(k::text) AS k,"
            + " count(h->>'a') AS a, max(h::text) AS h, min(at) AS first, max(at) AS last FROM orders";
    run(sql, "CREATE MATERIALIZED VIEW live " + query);
    try (var producer =
        rig.producer(Map.of("transactional.id", "orders", "compression.type", "gzip"))) {
      producer.initTransactions();
      for (int round = 0; round < 4; round++) {
        producer.beginTransaction();
        for (int id = 1000 * round; id < 1000 * round + 1000; id++) {
          var _ = producer.send(order(id));
        }
        producer.flush();
        if (round == 1) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
    awaitArchived(sql, "orders", 4008);
    rig.expire("orders", 2);
    run(sql, "ALTER SOURCE orders ADD COLUMN extra int DEFAULT 7");
    run(sql, "ALTER SOURCE orders RENAME TO sales");

    run(sql, "CREATE MATERIALIZED VIEW again " + query.replace("orders", "sales"));
    run(sql, "CREATE MATERIALIZED VIEW extras AS SELECT sum(extra) FROM sales");

    assertThat(Rows.of(sql, "TABLE again")).isEqualTo(Rows.of(sql, "TABLE live"));
    // Of 3,000, 30 are no JSON, 30 have no value, and 30 are late.
    assertThat(run(sql, "SELECT n FROM again")).isEqualTo("2910");
    assertThat(run(sql, "TABLE extras")).isEqualTo("" + (1470 * 2 + 1470 * 7));
    Path folder = dir.resolve("orders");
    assertThat(
            askDuckDb(
                folder,
                "SELECT concat_ws(' ', count(*), count(DISTINCT (\"partition\", \"offset\")), count(key), count(value),"
                    + " sum(len(headers)), epoch_ms(max(\"timestamp\")) - "
                    + ArchiveRig.FIRST_MILLIS
                    + ") FROM FILES"))
        .isEqualTo("3000 3000 600 2970 1500 3999");
    assertThat(
            askDuckDb(
                folder,
                "SELECT concat_ws(' ', decode(key), decode(headers[1].key), decode(headers[1].value), headers[2].value IS NULL)"
                    + " FROM FILES WHERE decode(value) LIKE '{\"id\": 2020,%'"))
        .isEqualTo("key 2020 a 2020 true");
    assertThat(
            askDuckDb(
                folder,
                "SELECT string_agg(DISTINCT compression) FROM parquet_metadata('%s/**/*.parquet')"
                    .formatted(folder)))
        .isEqualTo("ZSTD");
    long bytes = 0;
    for (Path file : filesIn(folder)) {
      bytes += Files.size(file);
    }
    assertThat(stateOf("sales", "state || ' ' || bytes")).isEqualTo("running " + bytes);
  }

  /** Without headers, a backfill takes the values as they lie in the files, end to end. */
  @Test
  void valuesThatWouldCompleteEachOtherStayApart() throws Exception {
    rig.createTopic("halves", 1);
    run(sql, rig.source("halves", "id bigint", archiveOf("halves") + ", on_error = 'reject'"));
    String query = " AS SELECT count(*) || ' ' || sum(id) FROM halves";
    run(sql, "CREATE MATERIALIZED VIEW halves_live" + query);
    try (var producer = rig.producer(Map.of())) {
      for (int id = 0; id < 60_000; id++) {
        // So many runs of rejections that the source forgets them, and the backfill judges anew.
        String value =
            switch (id < 30_000 ? -1 : id % 100) {
              case 1 -> "{\"id\": 1";
              case 2 -> "2}";
              case 3 -> "";
              default -> "{\"id\": %d}".formatted(id);
            };
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "halves",
                    id % 3 == 0 ? null : ("" + id).getBytes(UTF_8),
                    id == 59_950 ? null : value.getBytes(UTF_8)));
      }
    }
    awaitArchived(sql, "halves", 60_000);
    rig.expire("halves", 1);
    run(sql, "CREATE MATERIALIZED VIEW halves_again" + query);

    assertThat(run(sql, "TABLE halves_again"))
        .startsWith("59099 ")
        .isEqualTo(run(sql, "TABLE halves_live"));
  }

  private static ProducerRecord<byte[], byte[]> order(int id) {
    Instant time =
        Instant.ofEpochMilli(ArchiveRig.FIRST_MILLIS + 1000L * (id % 100 == 77 ? -1000 : id));
    String json =
        "{\"id\": %d, \"ts\": \"%s\"%s}".formatted(id, time, id % 2 == 0 ? ", \"extra\": 2" : "");
    byte[] value = id % 100 == 50 ? null : (id % 100 == 51 ? "no JSON" : json).getBytes(UTF_8);
    var record =
        new ProducerRecord<>(
            "orders",
            id % 2,
            ArchiveRig.FIRST_MILLIS + id,
            id % 5 == 0 ? ("key " + id).getBytes(UTF_8) : null,
            value);
    if (id % 4 == 0) {
      record.headers().add("a", ("" + id).getBytes(UTF_8)).add("b", null);
    }
    return record;
  }

  @Test
  void aDamagedMissingOrForeignFileIsNamedAndChangesNothing() throws Exception {
    rig.createTopic("frail", 1);
    run(sql, rig.source("frail", "id bigint", archiveOf("frail")));
    for (int events = 100; events <= 300; events += 100) {
      rig.produce("frail", 1, events - 100, events);
      awaitArchived(sql, "frail", events);
    }
    run(sql, "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM frail");
    rig.expire("frail", 1);
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW counted AS SELECT sum(id) FROM frail";
    List<Path> files = filesIn(dir.resolve("frail"));
    assertThat(files).hasSizeGreaterThanOrEqualTo(3);

    for (Path file : List.of(files.getFirst(), files.get(1), files.getLast())) {
      byte[] intact = Files.readAllBytes(file);
      byte[] flipped = intact.clone();
      flipped[flipped.length / 4] ^= 1;
      byte[] other = Files.readAllBytes(files.get(file.equals(files.get(1)) ? 0 : 1));
      for (byte[] wrong : List.of(flipped, Arrays.copyOf(intact, 100), other)) {
        Files.write(file, wrong);
        assertFails(sql, replace, "55000", file + " is damaged");
      }
      Files.delete(file);
      // Any change has the worker look for the last file anew.
      run(
          sql,
          "ALTER SOURCE frail SET (archive_keep = '%d days')"
              .formatted(30_000 + files.indexOf(file)));
      if (file.equals(files.getLast())) {
        await(
            sql,
            "SELECT error FROM tidemark.archives WHERE source = 'frail'",
            "file://" + file + " is missing");
      }
      assertFails(sql, replace, "55000", file + " is missing");
      Files.write(file, intact);
    }

    assertThat(run(sql, "TABLE counted")).isEqualTo("300");
    run(sql, replace);
    assertThat(run(sql, "TABLE counted")).isEqualTo("" + 300 * 299 / 2);
  }

  @Test
  void aHoleIsShownUntilItIsAcceptedAndNoBackfillPassesIt() throws Exception {
    rig.createTopic("holed", 1);
    run(sql, rig.source("holed", "id bigint", archiveOf("holed")));
    rig.produce("holed", 1, 0, 100);
    awaitArchived(sql, "holed", 100);

    // An empty folder is not taken for a new archive.
    Path aside = Files.move(dir.resolve("holed"), dir.resolve("aside"));
    await(sql, "SELECT state FROM tidemark.archives WHERE source = 'holed'", "stopped");
    rig.produce("holed", 1, 100, 200);
    await(sql, "SELECT next_offset FROM tidemark.source_offsets WHERE source = 'holed'", "200");
    rig.kafka.expire("holed", 150);
    Files.move(aside, dir.resolve("holed"));
    awaitArchived(sql, "holed", 200);

    assertThat(stateOf("holed", "state || ': ' || error"))
        .contains("behind: ", "offset 100 up to 150 of partition 0");
    rig.expire("holed", 1);
    assertFails(
        sql, "CREATE MATERIALIZED VIEW whole AS SELECT count(*) FROM holed", "55000", "is gone");
    run(
        sql,
        "CREATE MATERIALIZED VIEW rest WITH (history = 'available') AS SELECT min(id) || ' ' || count(*) FROM holed");
    assertThat(run(sql, "TABLE rest")).isEqualTo("150 50");
    run(sql, "ALTER SOURCE holed RESUME ARCHIVE");
    await(sql, "SELECT state FROM tidemark.archives WHERE source = 'holed'", "running");
  }

  @Test
  void anArchiveBeginsAtWhatKafkaHasAndLetsOldRecordsExpire() throws Exception {
    rig.createTopic("kept", 1);
    rig.produce("kept", 1, 0, 100);
    run(sql, rig.source("kept", "id bigint", "format = 'json'"));
    run(sql, "CREATE MATERIALIZED VIEW early AS SELECT count(*) FROM kept");
    rig.kafka.expire("kept", 40);
    assertFails(
        sql, "CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM kept", "55000", "is gone");
    run(sql, "ALTER SOURCE kept SET (archive = 'file://%s')".formatted(dir.resolve("kept")));
    awaitArchived(sql, "kept", 100);
    String first = "SELECT first_offset FROM tidemark.archive_offsets WHERE source = 'kept'";
    assertThat(run(sql, first)).isEqualTo("40");
    assertThat(stateOf("kept", "state")).isEqualTo("running");
    try (var producer = rig.producer(Map.of())) {
      var _ = producer.send(new ProducerRecord<>("kept", "{\"id\": 100}".getBytes(UTF_8)));
    }
    awaitArchived(sql, "kept", 101);
    rig.expire("kept", 1);

    run(sql, "ALTER SOURCE kept SET (archive_keep = '30 days')");

    await(sql, first, "100");
    assertThat(askDuckDb(dir.resolve("kept"), "SELECT count(*) FROM FILES")).isEqualTo("1");
    assertThat(stateOf("kept", "bytes"))
        .isEqualTo("" + Files.size(filesIn(dir.resolve("kept")).getFirst()));
    run(
        sql,
        "CREATE MATERIALIZED VIEW late WITH (history = 'available') AS SELECT sum(id) FROM kept");
    assertThat(run(sql, "TABLE late")).isEqualTo("100");
  }

  @Test
  void aSourceThatOnlyReadsSeesWhatTheOwnerLetsExpire() throws Exception {
    rig.createTopic("shared", 1);
    String source = rig.source("shared", "id bigint", archiveOf("shared"));
    run(sql, source);
    rig.produce("shared", 1, 0, 100);
    awaitArchived(sql, "shared", 100);
    run(sql, source.replaceFirst("shared", "guest"));
    awaitArchived(sql, "guest", 100);
    try (var producer = rig.producer(Map.of())) {
      var _ = producer.send(new ProducerRecord<>("shared", "{\"id\": 100}".getBytes(UTF_8)));
    }
    awaitArchived(sql, "guest", 101);
    rig.expire("shared", 1);
    run(sql, "ALTER SOURCE shared SET (archive_keep = '30 days')");
    await(sql, "SELECT first_offset FROM tidemark.archive_offsets WHERE source = 'guest'", "100");
    run(
        sql,
        "CREATE MATERIALIZED VIEW remains WITH (history = 'available') AS SELECT sum(id) FROM guest");
    assertThat(run(sql, "TABLE remains")).isEqualTo("100");
  }

  @Test
  void whatCompactionHasRemovedComesFromTheArchive() throws Exception {
    rig.createTopic("thinned", 1);
    run(sql, rig.source("thinned", "id bigint", archiveOf("thinned")));
    run(sql, "CREATE MATERIALIZED VIEW thick AS SELECT count(*) FROM thinned");
    try (var producer = rig.producer(Map.of());
        Admin admin = rig.kafka.admin()) {
      IntConsumer send =
          id -> {
            var _ =
                producer.send(
                    new ProducerRecord<>(
                        "thinned",
                        new byte[] {(byte) (id % 10)},
                        ("{\"id\": " + id + "}").getBytes(UTF_8)));
          };
      IntStream.range(0, 1000).forEach(send);
      awaitArchived(sql, "thinned", 1000);
      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, "thinned"),
                  Map.of(
                          "cleanup.policy",
                          "compact",
                          "segment.ms",
                          "1",
                          "min.cleanable.dirty.ratio",
                          "0")
                      .entrySet()
                      .stream()
                      .map(each ->
                          new AlterConfigOp(
                              new ConfigEntry(each.getKey(), each.getValue()),
                              AlterConfigOp.OpType.SET))
                      .toList()))
          .all()
          .get();
      run(
          sql,
          rig.source("thinned", "id bigint", "format = 'json'").replaceFirst("thinned", "bare"));
      // Only a further record closes the segment, which has to wait for the new settings.
      AtomicInteger events = new AtomicInteger(1000);
      eventually()
          .pollInterval(Duration.ofSeconds(1))
          .until(() -> {
            int id = events.getAndIncrement();
            var _ =
                producer
                    .send(
                        new ProducerRecord<>(
                            "thinned",
                            ("key " + id).getBytes(UTF_8),
                            ("{\"id\": " + id + "}").getBytes(UTF_8)))
                    .get();
            run(
                sql,
                "CREATE MATERIALIZED VIEW probe WITH (history = 'available') AS SELECT count(*) < 1000 FROM bare");
            String isThinned = run(sql, "TABLE probe");
            run(sql, "DROP MATERIALIZED VIEW probe");
            return isThinned.equals("t");
          });
      long count = events.get();
      await(sql, "TABLE thick", "" + count);

      run(sql, "CREATE OR REPLACE MATERIALIZED VIEW thick AS SELECT sum(id) FROM thinned");

      assertThat(run(sql, "TABLE thick")).isEqualTo("" + count * (count - 1) / 2);
    }
  }

  @Test
  void theRegistrysSchemasAreKeptToo() throws Exception {
    String schema =
        "{\"type\": \"record\", \"name\": \"r\", \"fields\": [{\"name\": \"id\", \"type\": \"long\"}]}";
    try (FakeRegistry registry = new FakeRegistry();
        var producer = rig.producer(Map.of())) {
      rig.createTopic("framed", 1);
      registry.addVersion("framed-value", schema);
      for (int id = 1; id <= 10; id++) {
        var _ =
            producer.send(
                new ProducerRecord<>("framed", registry.encode(schema, "{\"id\": " + id + "}")));
      }
      run(
          sql,
          rig.source(
              "framed",
              "id bigint",
              archiveOf("framed")
                  .replace("'json'", "'avro', registry = '" + registry.url() + "'")));
      awaitArchived(sql, "framed", 10);
      rig.expire("framed", 1);
      registry.forgetAll();

      run(sql, "CREATE MATERIALIZED VIEW unframed AS SELECT sum(id) FROM framed");

      assertThat(run(sql, "TABLE unframed")).isEqualTo("55");
      run(sql, "DROP SOURCE framed CASCADE");
    }
  }

  @Test
  void largeRecordsAreKeptAndThoseOverTheLimitStayRejected() throws Exception {
    rig.kafka.createTopic("large", 1, Map.of("max.message.bytes", "40000000"));
    run(sql, rig.source("large", "text text", archiveOf("large") + ", on_error = 'reject'"));
    try (var producer = rig.producer(Map.of("max.request.size", 40_000_000))) {
      for (int length : new int[] {1, 15_000_000, 17_000_000, 200_000, 2}) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "large", ("{\"text\": \"" + "x".repeat(length) + "\"}").getBytes(UTF_8)));
      }
    }
    awaitArchived(sql, "large", 5);
    rig.expire("large", 1);

    run(sql, "CREATE MATERIALIZED VIEW lengths AS SELECT sum(length(text)) FROM large");

    assertThat(run(sql, "TABLE lengths")).isEqualTo("15200003");
    assertThat(
            askDuckDb(
                dir.resolve("large"),
                "SELECT count(*) || ' ' || max(\"offset\") FILTER (too_large) FROM FILES"))
        .isEqualTo("5 2");
  }

  @Test
  void aPlaceBelongsToOneSource() throws Exception {
    rig.createTopic("owner", 1);
    rig.createTopic("stranger", 1);
    run(sql, rig.source("owner", "id bigint", archiveOf("owner")));
    rig.produce("owner", 1, 0, 10);
    rig.produce("stranger", 1, 0, 10);
    awaitArchived(sql, "owner", 10);
    List<Path> files = filesIn(dir.resolve("owner"));

    run(sql, rig.source("stranger", "id bigint", archiveOf("owner")));
    run(sql, "ALTER SOURCE stranger RESUME ARCHIVE");

    await(sql, "SELECT state FROM tidemark.archives WHERE source = 'stranger'", "stopped");
    assertThat(stateOf("stranger", "error")).contains("another topic");
    assertThat(filesIn(dir.resolve("owner"))).isEqualTo(files);
    run(sql, "ALTER SOURCE stranger SET (archive = '')");
    assertThat(stateOf("stranger", "count(*)")).isEqualTo("0");
    assertFails(sql, "ALTER SOURCE stranger RESUME ARCHIVE", "55000", "has no archive");
  }

  @Test
  void wrongOptionsAreRefusedByTheirNames() throws Exception {
    Map.of(
            "archive = 'history'",
            "\"archive\"",
            "archive_keep = '1 day'",
            "\"archive\" is required",
            "archive = 's3://b/p'",
            "archive_access_key_id",
            "archive = 'file:///a', archive_keep = 'long'",
            "archive_keep",
            "archive = 'file:///a', archive_region = 'x'",
            "archive_region",
            "archive = 'file:///a', archive_url = 'file:///b'",
            "archive_url",
            "archive = 'file:///a', archive_compression = 'zip'",
            "archive_compression",
            "archive = 'file:///a', archive_claim = '1'",
            "archive_claim")
        .forEach((options, name) ->
            assertFails(
                sql,
                rig.source("wrong", "id bigint", "format = 'json', " + options),
                "22023",
                name));
    assertFails(
        sql,
        rig.source("wrong", "id bigint PRIMARY KEY", archiveOf("wrong") + ", envelope = 'upsert'"),
        "0A000",
        "envelope");
  }

  private static String archiveOf(String folder) {
    return "format = 'json', archive = 'file://%s'".formatted(dir.resolve(folder));
  }

  private static String stateOf(String source, String columns) throws SQLException {
    return run(
        sql, "SELECT %s FROM tidemark.archives WHERE source = '%s'".formatted(columns, source));
  }
}
