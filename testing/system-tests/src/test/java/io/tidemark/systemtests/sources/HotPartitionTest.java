package io.tidemark.systemtests.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Several lanes read one partition at once. Each event holds its own offset. */
@Tag("full-compiler")
class HotPartitionTest {
  private static final int HISTORY = 1_000_000;
  private static final String VIEW =
      "MATERIALIZED VIEW totals AS SELECT count(*) AS events, sum(n) AS total FROM hot WHERE n > -";

  /** Both are 0 if the view holds exactly the events before the epoch's offsets. */
  private static final String SURPLUS =
      """
      SELECT events - expected_events, total - expected_total FROM totals,
        (SELECT sum(next_offset) AS expected_events,
                sum(next_offset * (next_offset - 1) / 2) AS expected_total
         FROM tidemark.source_offsets) AS offsets
      """;

  @Test
  @Timeout(180)
  void everyEpochHoldsEachEventOnceThroughReplacementsAndAKill(@TempDir Path dir) throws Exception {
    Map<String, String> threeLanesEach = Map.of("JAVA_TOOL_OPTIONS", "-XX:ActiveProcessorCount=9");
    try (var site =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(
                dir.resolve("cluster"), LocalCluster.Options.SMALL, threeLanesEach))) {
      site.kafka.createTopic("hot", 4);
      site.createSource("hot", "n BIGINT", site.kafka.address(), "");
      long[] written = new long[4];
      write(site, written, HISTORY);
      site.run("CREATE " + VIEW + 1);

      AtomicBoolean done = new AtomicBoolean();
      FutureTask<Void> writer =
          start(() -> {
            while (!done.get()) {
              write(site, written, 500);
              Thread.sleep(10);
            }
            return null;
          });
      FutureTask<Void> changes =
          start(() -> {
            try (var connection = site.cluster.connect(0);
                var sql = connection.createStatement()) {
              for (int version = 2; version < 8; version++) {
                sql.execute("CREATE OR REPLACE " + VIEW + version);
                if (version == 4) {
                  site.cluster.kill(2);
                  site.cluster.restart();
                }
              }
            }
            return null;
          });
      while (!changes.isDone()) {
        assertThat(site.query(SURPLUS)).isIn("0|0", "error 57P03");
        Thread.sleep(10);
      }
      done.set(true);
      changes.get();
      writer.get();
      site.await("SELECT events FROM totals", String.valueOf(LongStream.of(written).sum()));
      site.await(SURPLUS, "0|0");
    }
  }

  /** Gives the first partition 5 events in 8. */
  private static void write(KafkaCluster site, long[] written, int count) {
    for (int i = 0; i < count; i++) {
      int partition = i % 8 < 4 ? i % 8 : 0;
      String event = "{\"n\": " + written[partition]++ + "}";
      var _ = site.producer.send(new ProducerRecord<>("hot", partition, null, event));
    }
    site.producer.flush();
  }

  private static FutureTask<Void> start(Callable<Void> work) {
    FutureTask<Void> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
