package io.tidemark.systemtests.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.sources.SinkTopic.Sent;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker's power fails, which takes the marker of each sink's last commit off its topic. */
@Timeout(300)
class SinksAfterLostMarkersTest {
  private static final int MARKER_BYTES = 78;
  private static final List<String> SINKS = List.of("running", "paused", "replaced");

  @Test
  void consumersGetEachRecordOnceWhetherItsSinkRunsOrIsPausedOrDropped(@TempDir Path dir)
      throws Exception {
    try (KafkaCluster all =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL))) {
      all.run("CREATE TABLE t (id INT PRIMARY KEY)");
      for (String name : SINKS) {
        all.kafka.createTopic(name, 1);
        createSink(all, name);
      }
      all.run("INSERT INTO t VALUES (1)");
      for (String name : SINKS) {
        awaitKeys(all, name, 1);
      }
      all.run("ALTER SINK paused PAUSE");
      var ending =
          new ListTransactionsOptions().filterStates(Set.of(TransactionState.PREPARE_COMMIT));
      KafkaCluster.await(() -> all.admin.listTransactions(ending).all().get().size(), 0);

      all.kafka.kill();
      for (String name : SINKS) {
        Path log = all.kafka.logDir().resolve(name + "-0/00000000000000000000.log");
        try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
          file.truncate(file.size() - MARKER_BYTES);
        }
      }
      all.run("DROP SINK replaced");
      all.kafka.restart();
      createSink(all, "replaced");

      awaitKeys(all, "running", 1);
      all.run("INSERT INTO t VALUES (2)");
      awaitKeys(all, "running", 1, 2);
      awaitKeys(all, "paused", 1);
      awaitKeys(all, "replaced", 1, 2);
      assertThat(all.query("SELECT count(*) FROM tidemark.sinks WHERE state = 'stopped'"))
          .isEqualTo("0");
    }
  }

  /** It has no snapshot, which would hide the loss of a predecessor's records. */
  private static void createSink(KafkaCluster all, String name) throws SQLException {
    all.run(
        """
        CREATE SINK %1$s FROM t WITH (connector = 'kafka', brokers = '%2$s', topic = '%1$s', format = 'json',
          envelope = 'upsert', key = 'id', parallelism = 1, snapshot = 'false')\
        """
            .formatted(name, all.kafka.address()));
  }

  private static void awaitKeys(KafkaCluster all, String name, Integer... ids) throws Exception {
    try (SinkTopic topic = new SinkTopic(all.kafka, name, 1)) {
      KafkaCluster.await(
          () -> topic.read().stream().map(Sent::key).toList(),
          List.of(ids).stream().map("{\"id\":%d}"::formatted).toList());
    }
  }
}
