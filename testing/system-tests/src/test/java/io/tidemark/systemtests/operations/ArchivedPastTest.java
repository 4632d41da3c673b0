package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.ArchiveRig.assertFails;
import static io.tidemark.systemtests.operations.ArchiveRig.awaitArchived;
import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static io.tidemark.testkit.Waiting.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What is archived stays of use, whatever the topic, the registry or the leader forget later. */
@Timeout(600)
class ArchivedPastTest {
  private static final LocalCluster.Options ONE = LocalCluster.Options.SMALL.withNodes(1);
  private static final Map<String, String> COMPACTED =
      Map.of("cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0");
  private static final String SUM = "CREATE MATERIALIZED VIEW %s AS SELECT sum(id) FROM %s";

  @TempDir static Path dir;
  private static ArchiveRig rig;
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start() throws Exception {
    rig = new ArchiveRig(dir.resolve("kafka"));
    cluster = LocalCluster.start(dir.resolve("cluster"), ONE);
    sql = cluster.connect(0);
  }

  @AfterAll
  static void stop() throws Exception {
    sql.close();
    cluster.close();
    rig.close();
  }

  @Test
  void availableHistoryHasWhatWasArchivedOfATopicThatHadLostRecordsBefore() throws Exception {
    rig.kafka.createTopic("thin", 1, COMPACTED);
    send("thin", "early", 0, 20);
    long end = compact("thin", 0);
    run(sql, rig.source("thin", "id bigint", "format = 'json', " + archiveOf("thin")));
    awaitArchived(sql, "thin", end);
    awaitArchived(sql, "thin", send("thin", "buyer", 100, 20));
    awaitArchived(sql, "thin", compact("thin", end));

    run(sql, SUM.formatted("thin_sum WITH (history = 'available')", "thin"));

    assertThat(run(sql, "TABLE thin_sum")).isEqualTo("2000");
  }

  @Test
  void aRestoredCopyCatchesUpOverCompactionAndKeepsWhatItHasCompared() throws Exception {
    Path backup = dir.resolve("backup");
    rig.kafka.createTopic("sales", 1, COMPACTED);
    rig.createTopic("quiet", 1);
    try (LocalCluster original = LocalCluster.start(dir.resolve("original"), ONE);
        Connection old = original.connect(0)) {
      for (String topic : List.of("sales", "quiet")) {
        run(old, rig.source(topic, "id bigint", "format = 'json', " + archiveOf(topic)));
        run(old, SUM.formatted(topic + "_sum", topic));
      }
      awaitArchived(old, "sales", send("sales", "first", 1, 1));
      Commands.run(
              original
                  .launcher()
                  .tidemark(
                      "backup", "--gateway=127.0.0.1:" + original.sqlPort(0), "--dir=" + backup))
          .checkedOutput();
      rig.produce("quiet", 1, 0, 10);
      awaitArchived(old, "sales", send("sales", "buyer", 100, 20));
      awaitArchived(old, "sales", compact("sales", 1));
      awaitArchived(old, "quiet", 10);
    }
    rig.kafka.kill();
    rig.kafka.restart();
    rig.produce("quiet", 1, 10, 20);

    try (LocalCluster copy =
        LocalCluster.start(dir.resolve("copy"), ONE, Map.of(), "--restore=" + backup)) {
      try (Connection first = copy.connect(0)) {
        await(first, "TABLE sales_sum", "2001");
        await(first, "TABLE quiet_sum", "190");
        rig.kafka.expire("quiet", 5);
        run(first, SUM.formatted("compared", "quiet"));
        // The leader logs what it knows before it gives the orders that this waits for.
        rig.kafka.expire("quiet", 10);
      }
      copy.restart();
      try (Connection later = copy.connect(0)) {
        run(later, SUM.formatted("again", "quiet"));
        assertThat(run(later, "TABLE again")).isEqualTo("190");
      }
    }
  }

  @Test
  void noArchiveBeginsAnewBelowAnEmptyMountPointAfterARestart() throws Exception {
    Path mount = dir.resolve("mounted");
    rig.createTopic("mounted", 1);
    run(sql, rig.source("mounted", "id bigint", "format = 'json', " + archiveOf("mounted")));
    rig.produce("mounted", 1, 0, 10);
    awaitArchived(sql, "mounted", 10);
    rig.expire("mounted", 1);
    run(sql, SUM.formatted("mounted_sum", "mounted"));
    Path aside = Files.move(mount, dir.resolve("unmounted"));
    sql.close();
    cluster.restart();
    sql = cluster.connect(0);

    await(sql, "SELECT state FROM tidemark.archives WHERE source = 'mounted'", "stopped");
    assertThat(mount).doesNotExist();
    Files.move(aside, mount);
    await(sql, "SELECT state FROM tidemark.archives WHERE source = 'mounted'", "running");
  }

  @Test
  void aSourceWithoutViewsTakesAnArchiveOfWhatIsLeft() throws Exception {
    rig.createTopic("viewless", 1);
    rig.produce("viewless", 1, 0, 10);
    run(sql, rig.source("viewless", "id bigint", "format = 'json'"));
    await(sql, "SELECT next_offset FROM tidemark.source_offsets WHERE source = 'viewless'", "0");
    rig.kafka.expire("viewless", 5);
    run(sql, "ALTER SOURCE viewless SET (%s)".formatted(archiveOf("viewless")));
    awaitArchived(sql, "viewless", 10);
    rig.expire("viewless", 1);

    assertFails(sql, SUM.formatted("whole", "viewless"), "55000", "is gone");
    run(sql, SUM.formatted("viewless_sum WITH (history = 'available')", "viewless"));
    assertThat(run(sql, "TABLE viewless_sum")).isEqualTo("35");
  }

  @Test
  void aBackfillKnowsOfARenameThatTheRegistryHasLost() throws Exception {
    String first = recordOf("{'name': 'cents', 'type': 'long'}");
    String renaming = recordOf("{'name': 'id', 'type': 'long', 'aliases': ['cents']}");
    String last = recordOf("{'name': 'id', 'type': 'long'}");
    try (FakeRegistry registry = new FakeRegistry()) {
      // No record names the version that has the alias.
      List.of(first, renaming, last).forEach(each -> registry.addVersion("renamed-value", each));
      archive(
          "renamed",
          registry,
          registry.encode(first, "{\"cents\": 1}"),
          registry.encode(last, "{\"id\": 20}"));
      registry.forgetAll();
      registry.addVersion("renamed-value", last);

      run(sql, SUM.formatted("renamed_sum", "renamed"));

      assertThat(run(sql, "TABLE renamed_sum")).isEqualTo("21");
      run(sql, "DROP SOURCE renamed CASCADE");
    }
  }

  @Test
  void anIdThatIsUsedAgainMisreadsNoArchivedRecord() throws Exception {
    String own = recordOf("{'name': 'id', 'type': 'long'}, {'name': 'n', 'type': 'long'}");
    String other = recordOf("{'name': 'n', 'type': 'long'}, {'name': 'id', 'type': 'long'}");
    try (FakeRegistry registry = new FakeRegistry()) {
      registry.addVersion("reused-value", own);
      archive("reused", registry, registry.encode(own, "{\"id\": 100, \"n\": 2}"));

      registry.reuseId(own, other);
      registry.addVersion("reused-value", own);
      run(sql, SUM.formatted("of_another_topic", "reused"));
      assertThat(run(sql, "TABLE of_another_topic")).isEqualTo("100");

      registry.addVersion("reused-value", other);
      run(sql, "SET statement_timeout = '5s'");
      assertFails(sql, SUM.formatted("of_this_topic", "reused"), "57014", "");
      run(sql, "RESET statement_timeout");
      registry.reuseId(other, own);
      run(sql, SUM.formatted("given_back", "reused"));
      assertThat(run(sql, "TABLE given_back")).isEqualTo("100");
      run(sql, "DROP SOURCE reused CASCADE");
    }
  }

  @Test
  void anUpsertSourceThatRetentionHasOvertakenIsMadeAgainAsItsErrorSays() throws Exception {
    rig.createTopic("stock", 1);
    String source =
        rig.source(
            "stock", "k text PRIMARY KEY, id bigint", "format = 'json', envelope = 'upsert'");
    String view = SUM.formatted("stock_sum WITH (history = 'available')", "stock");
    send("stock", "a", 5, 1);
    run(sql, source);
    run(sql, view);
    run(sql, "ALTER SOURCE stock PAUSE");
    run(sql, "DROP MATERIALIZED VIEW stock_sum");
    run(sql, "ALTER SOURCE stock RESUME");
    send("stock", "a", 0, 1);
    rig.kafka.expire("stock", send("stock", "b", 1, 1) - 1);
    assertFails(sql, view, "55000", "drop the source and create it again");
    run(sql, "ALTER SOURCE stock PAUSE");
    assertFails(
        sql,
        "ALTER SOURCE stock RESUME WITH (history = 'available')",
        "55000",
        "drop the source and create it again");

    run(sql, "DROP SOURCE stock");
    run(sql, source);
    run(sql, view);
    assertThat(run(sql, "TABLE stock_sum")).isEqualTo("1");
  }

  /** Makes a source of some Avro records, which only its archive has in the end. */
  private static void archive(String topic, FakeRegistry registry, byte[]... values)
      throws Exception {
    rig.createTopic(topic, 1);
    try (var producer = rig.producer(Map.of())) {
      for (byte[] value : values) {
        var _ = producer.send(new ProducerRecord<>(topic, value)).get();
      }
    }
    String options =
        "format = 'avro', registry = '%s', %s".formatted(registry.url(), archiveOf(topic));
    run(sql, rig.source(topic, "id bigint", options));
    awaitArchived(sql, topic, values.length);
    rig.expire(topic, 1);
  }

  private static String recordOf(String fields) {
    return "{'type': 'record', 'name': 'r', 'fields': [%s]}".formatted(fields).replace('\'', '"');
  }

  private static String archiveOf(String topic) {
    return "archive = 'file://%s'".formatted(dir.resolve(topic));
  }

  /** Sends an event so many times, and returns the topic's end. */
  private static long send(String topic, String key, int id, int times) throws Exception {
    long end = 0;
    try (var producer = rig.producer(Map.of())) {
      for (int i = 0; i < times; i++) {
        byte[] value = "{\"k\": \"%s\", \"id\": %d}".formatted(key, id).getBytes(UTF_8);
        end =
            producer.send(new ProducerRecord<>(topic, key.getBytes(UTF_8), value)).get().offset()
                + 1;
      }
    }
    return end;
  }

  /**
   * Closes segments with keys of their own until an offset is gone, and returns the topic's end.
   */
  private static long compact(String topic, long offset) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", rig.kafka.address()),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      eventually()
          .pollInterval(Duration.ofSeconds(1))
          .until(() -> {
            send(topic, "" + consumer.endOffsets(List.of(partition)), 0, 1);
            consumer.seek(partition, offset);
            var records = consumer.poll(Duration.ofSeconds(5));
            return !records.isEmpty() && records.iterator().next().offset() > offset;
          });
      return consumer.endOffsets(List.of(partition)).get(partition);
    }
  }
}
