package io.tidemark.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class KafkaLeaderTest {
  private static final TopicPartition PARTITION = new TopicPartition("moved", 0);

  /** As a follower, a broker with these settings gets no new records for minutes. */
  private static final Map<String, String> LAGGING =
      Map.of(
          "replica.fetch.min.bytes", "100000000",
          "replica.fetch.wait.max.ms", "300000",
          "replica.socket.timeout.ms", "400000",
          "replica.lag.time.max.ms", "400000");

  /** A follower answers fetches too, so only the leader epoch tells that a leader has changed. */
  @Test
  void readingMovesToTheNewLeaderThoughTheOldOneStillAnswers(@TempDir Path dir) throws Exception {
    int port = FreePorts.range(2);
    Map<String, String> strict = Map.of("replica.lag.time.max.ms", "2000");
    try (var first =
            KafkaBroker.start(
                new KafkaBroker.Options(dir.resolve("1"), port, port + 1, 512, null, strict));
        var _ = first.startSecond(dir.resolve("2"), LAGGING);
        Admin admin = first.admin();
        TestTopic topic = new TestTopic(first.address(), PARTITION.topic())) {
      TestTopic.await(() ->
          admin.describeCluster().nodes().toCompletionStage().toCompletableFuture().join().size()
              == 2);
      admin.createTopics(List.of(new NewTopic(topic.name, Map.of(0, List.of(2, 1))))).all().get();
      topic.seek(0, 0);
      topic.write(0, 1);
      topic.readTo(0, 1);

      var firstPreferred = Optional.of(new NewPartitionReassignment(List.of(1, 2)));
      admin.alterPartitionReassignments(Map.of(PARTITION, firstPreferred)).all().get();
      admin.electLeaders(ElectionType.PREFERRED, Set.of(PARTITION)).all().get();
      topic.write(0, 2);
      topic.readTo(0, 2);
      assertThat(topic.numbers()).containsExactly(1, 2);
    }
  }
}
