package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hamcrest.Matchers.startsWith;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A source with {@code on_error = 'stop'} counts all before a bad event, and nothing after it. */
@Timeout(180)
class StopAtErrorsTest {
  private static final String ONE = "{\"n\":1}";
  private static final String BAD = "{\"n\":\"one\"}";

  private static KafkaCluster rig;

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    rig =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL));
  }

  @AfterAll
  static void stop() throws SQLException {
    rig.close();
  }

  @Test
  void itStaysBeforeAnEventThatFollowsATransactionAlsoAfterACrash() throws Exception {
    create("pay", 1, "stop");
    try (var producer = rig.producer(Map.of("transactional.id", "pay"))) {
      producer.initTransactions();
      producer.beginTransaction();
      for (int i = 0; i < 5000; i++) {
        var _ = producer.send(new ProducerRecord<>("pay", ONE));
      }
      producer.commitTransaction();
      producer.beginTransaction();
      long offset = producer.send(new ProducerRecord<>("pay", BAD)).get().offset();
      var _ = producer.send(new ProducerRecord<>("pay", ONE));
      producer.commitTransaction();
      assertThat(offset).isEqualTo(5001);
    }
    assertThat(awaitStop("pay")).isEqualTo("0:5001");
    assertThatThrownBy(() -> rig.run("ALTER SOURCE pay RESUME"))
        .hasMessageContaining("offset 5001 cannot be read");

    rig.cluster.killAll();
    rig.restart();
    assertThat(awaitStop("pay")).isEqualTo("0:5001");
    assertThat(rig.lastRows("pay", "TABLE pay_sum")).isEqualTo("5000");
    rig.run("ALTER SOURCE pay RESUME WITH (reject = '0:5001')");
    rig.await("SELECT * FROM pay_sum", "5001");
  }

  @Test
  void badEventsOfSeveralPartitionsArePassedOneByOne() throws Exception {
    create("many", 3, "stop");
    for (int i = 0; i < 3000; i++) {
      var _ =
          rig.producer.send(new ProducerRecord<>("many", i % 3, null, i / 3 == 700 ? BAD : ONE));
    }
    rig.producer.flush();
    String passed = "";
    for (int i = 0; i < 3; i++) {
      String event = awaitStop("many");
      while (event.equals(passed)) {
        event = awaitStop("many");
      }
      assertThat(event).endsWith(":700");
      rig.run("ALTER SOURCE many RESUME WITH (reject = '%s')".formatted(event));
      passed = event;
    }
    rig.await("SELECT * FROM many_sum", "2997");
    rig.await("SELECT count(*) FROM tidemark.rejected_events WHERE source = 'many'", "3");
  }

  @Test
  void anEventThatHasBecomeReadableIsKeptAlthoughAnotherPartitionBeginsWithABadOne()
      throws Exception {
    create("wide", 2, "stop");
    rig.producer.send(new ProducerRecord<>("wide", 1, null, "{\"n\":5000000000}")).get();
    assertThat(awaitStop("wide")).isEqualTo("1:0");
    rig.run("ALTER SOURCE wide ALTER COLUMN n TYPE bigint");
    rig.producer.send(new ProducerRecord<>("wide", 0, null, BAD)).get();
    rig.run("ALTER SOURCE wide RESUME");
    rig.await(
        "SELECT state FROM tidemark.sources WHERE name = 'wide' AND error LIKE '%''0:0''%'",
        "stopped");
    rig.run("ALTER SOURCE wide RESUME WITH (reject = '0:0')");
    rig.await("SELECT * FROM wide_sum", "5000000000");
  }

  @Test
  void byDefaultABadValueThatNoViewReadsLosesNoUpsert() throws Exception {
    rig.kafka.createTopic("stock", 2);
    rig.createSource(
        "stock",
        "id int PRIMARY KEY, n int, weight int, place bigint",
        rig.kafka.address(),
        ", envelope = 'upsert', offset_column = 'place'");
    rig.run("CREATE MATERIALIZED VIEW stock_sum AS SELECT count(*), sum(n) FROM stock");
    rig.run("ALTER SOURCE stock PAUSE");
    try (var producer = rig.producer(Map.of("batch.size", 500))) {
      for (int id = 0; id < 4000; id++) {
        String value = "{\"n\": 2, \"weight\": %d}".formatted(id == 3001 ? 5_000_000_000L : 1);
        var _ = producer.send(new ProducerRecord<>("stock", id % 2, "" + id, value));
      }
    }
    rig.run("ALTER SOURCE stock RESUME");
    assertThat(awaitStop("stock")).isEqualTo("1:1500");
    rig.run("ALTER SOURCE stock ALTER COLUMN weight TYPE bigint");
    rig.run("ALTER SOURCE stock RESUME");
    rig.await("SELECT * FROM stock_sum", "4000|8000");
    rig.await("SELECT count(*) FROM stock WHERE place <> id / 2", "0");
  }

  @Test
  void aBackfillPassesMoreRejectionsThanTheSourceCanName() throws Exception {
    create("mixed", 1, "reject");
    for (int i = 0; i < 400; i++) {
      var _ = rig.producer.send(new ProducerRecord<>("mixed", i % 2 == 0 ? BAD : ONE));
    }
    rig.await("SELECT * FROM mixed_sum", "200");
    rig.run("ALTER SOURCE mixed SET (on_error = 'stop')");
    rig.run("CREATE MATERIALIZED VIEW mixed_count AS SELECT count(*) FROM mixed");
    rig.await("SELECT * FROM mixed_count", "200");
    rig.producer.send(new ProducerRecord<>("mixed", BAD)).get();
    assertThat(awaitStop("mixed")).isEqualTo("0:400");
  }

  @Test
  void aRecordThatIsTooLargeStopsItToo() throws Exception {
    create("large", 1, "stop");
    try (var producer =
        rig.producer(Map.of("compression.type", "zstd", "max.request.size", 20 << 20))) {
      producer.send(new ProducerRecord<>("large", ONE)).get();
      producer.send(new ProducerRecord<>("large", ONE + " ".repeat(17 << 20))).get();
      producer.send(new ProducerRecord<>("large", ONE)).get();
    }
    assertThat(awaitStop("large")).isEqualTo("0:1");
    assertThat(rig.lastRows("large", "TABLE large_sum")).isEqualTo("1");
    rig.run("ALTER SOURCE large RESUME WITH (reject = '0:1')");
    rig.await("SELECT * FROM large_sum", "2");
  }

  private static void create(String name, int partitions, String onError) throws SQLException {
    rig.kafka.createTopic(name, partitions);
    rig.createSource(name, "n integer", rig.kafka.address(), ", on_error = '" + onError + "'");
    rig.run("CREATE MATERIALIZED VIEW %s_sum AS SELECT sum(n) FROM %1$s".formatted(name));
  }

  /** Returns the event that the source's error names. */
  private static String awaitStop(String name) {
    return eventually()
        .until(() -> rig.source("state || ' ' || error", name), startsWith("stopped"))
        .replaceAll(".*reject = '(.*)'.*", "$1");
  }
}
