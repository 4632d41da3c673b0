package io.tidemark.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("full-compiler")
class KillAllTest {
  private static final int PARTITIONS = 8;
  private static final List<String> VIEWS =
      List.of("item_stock", "seller_revenue", "seller_hourly", "top_sellers", "fraud_score");

  @Test
  @Timeout(600)
  void tablesEqualPostgresAfterEveryNodeIsKilledUnderLoad(@TempDir Path dir) throws Exception {
    // The schedule starts in the past, so the views begin on topics that already hold events.
    Schedule schedule = new Schedule(System.currentTimeMillis() - 5000, 10_000, PARTITIONS);
    Marketplace marketplace =
        new Marketplace(7, schedule, new Marketplace.Population(50_000, 1_000, 50_000));
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL)) {
      EventLoad.createTopics(kafka.address(), PARTITIONS, Duration.ofHours(1));
      try (EventLoad _ = EventLoad.start(marketplace, kafka.address())) {
        try (Connection tidemark = cluster.connect(0);
            Statement sql = tidemark.createStatement()) {
          for (String statement :
              Stream.concat(Scripts.sources(kafka.address()).stream(), Scripts.views().stream())
                  .toList()) {
            sql.execute(statement);
          }
        }
        for (int round = 0; round < 3; round++) {
          long epochBefore = awaitEventsDueSoon(cluster, schedule);
          cluster.killAll();
          cluster.restart();
          try (Connection tidemark = cluster.connect(round)) {
            assertThat(epoch(tidemark)).isGreaterThanOrEqualTo(epochBefore);
          }
        }
        awaitEventsDueSoon(cluster, schedule);
      }

      try (Connection tidemark = cluster.connect(1)) {
        tidemark.setAutoCommit(false);
        Map<TopicPartition, Long> offsets = offsets(tidemark);
        assertThat(offsets)
            .hasSize(3 * PARTITIONS)
            .allSatisfy((_, next) -> assertThat(next).isPositive());
        try (PostgresOracle postgres = new PostgresOracle(kafka.address(), offsets)) {
          for (String view : VIEWS) {
            String query = "SELECT * FROM " + view;
            assertThat(Rows.of(tidemark, query))
                .as(view)
                .isNotEmpty()
                .isEqualTo(Rows.of(postgres.connection(), query));
          }
        }
      }
    }
  }

  /** Waits until the tables hold an event that is yet to be produced, and returns their epoch. */
  private static long awaitEventsDueSoon(LocalCluster cluster, Schedule schedule)
      throws SQLException {
    long offset = schedule.endOffset(EventStream.ORDERS, 0, System.currentTimeMillis() + 2000);
    try (Connection tidemark = cluster.connect(0)) {
      Rows.of(tidemark, "SELECT wait_for_offset('orders', 0, %d)".formatted(offset));
      return epoch(tidemark);
    }
  }

  private static long epoch(Connection tidemark) throws SQLException {
    return Long.parseLong(Rows.of(tidemark, "SELECT current_epoch()").getFirst());
  }

  private static Map<TopicPartition, Long> offsets(Connection tidemark) throws SQLException {
    return Rows.of(
            tidemark, "SELECT source, partition_id, next_offset FROM tidemark.source_offsets")
        .stream()
        .map(row -> row.split("\\|", -1))
        .collect(
            Collectors.toMap(
                row -> new TopicPartition(row[0], Integer.parseInt(row[1])),
                row -> Long.parseLong(row[2])));
  }
}
