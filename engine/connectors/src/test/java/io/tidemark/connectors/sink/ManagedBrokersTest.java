package io.tidemark.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.kafka.BrokerFront;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sinks on brokers with a policy for topics, with few rights to give, or with tiered storage. */
@Tag("slow")
class ManagedBrokersTest extends SliceWriterFixture {
  /** Refuses what Confluent Cloud does. */
  public static final class LargeSegments implements CreateTopicPolicy {
    @Override
    public void validate(RequestMetadata topic) {
      String bytes = topic.configs().get("segment.bytes");
      if (bytes != null && Long.parseLong(bytes) < 50 << 20) {
        throw new PolicyViolationException("segment.bytes is too small");
      }
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  @Test
  void theProgressTopicIsCreatedThoughSmallSegmentsAreRefused() throws Exception {
    int port = FreePorts.range(2);
    var policy = Map.of("create.topic.policy.class.name", LargeSegments.class.getName());
    try (KafkaBroker strict =
        KafkaBroker.start(
            new KafkaBroker.Options(dir.resolve("strict"), port, port + 1, 512, null, policy))) {
      strict.createTopic("out", 1);
      KafkaSink sink = sink(strict.address(), "out", PROGRESS);
      try (SinkBrokers brokers = new SinkBrokers(sink)) {
        new ProgressTopic(sink, brokers).create(1);
      }

      // A writer refuses a progress topic that is not compacted.
      send(sink, "tidemark-out-0", 1, "sent").close();
      assertThat(positionOf(sink, "tidemark-out-0")).contains("sent");
    }
  }

  @Test
  void aRecordInTieredStorageIsNotTakenForCommitted() throws Exception {
    kafka.createTopic("tiered", 1);
    try (var producer = inTransaction(kafka, "aborting")) {
      producer.send(new ProducerRecord<>("tiered", new byte[1])).get();
      producer.abortTransaction();
    }
    try (BrokerFront front = new BrokerFront(kafka.address());
        BrokerLogs logs = new BrokerLogs(sink(front.address(), "tiered", PROGRESS))) {
      AtomicInteger failures = new AtomicInteger();
      front.change =
          (request, answer) -> {
            if (request instanceof FetchRequestData asked
                && answer instanceof FetchResponseData fetched) {
              var data = fetched.responses().getFirst().partitions().getFirst();
              if (asked.maxWaitMs() < 1000
                  || (data.lastStableOffset() > 0 && failures.getAndIncrement() == 0)) {
                data.setRecords(MemoryRecords.EMPTY);
              }
            }
          };
      String[] address = front.address().split(":", 2);
      Node leader = new Node(1, address[0], Integer.parseInt(address[1]));

      assertThat(logs.isAborted(leader, new TopicPartition("tiered", 0), 0)).isTrue();
    }
  }

  @Test
  void slicesAreListedWithoutRightsToInternalTopicsUnlessACoordinatorFails() throws Exception {
    opened(newSink("listed"), "tidemark-listed-0");
    int deadPort = FreePorts.range(1);
    try (BrokerFront front = new BrokerFront(kafka.address());
        SinkBrokers brokers = new SinkBrokers(sink(front.address(), "listed", PROGRESS))) {
      front.change =
          (_, answer) -> {
            if (answer instanceof MetadataResponseData metadata) {
              var dead = metadata.brokers().iterator().next().duplicate();
              metadata.brokers().add(dead.setNodeId(9).setPort(deadPort));
            } else if (answer instanceof DescribeTopicPartitionsResponseData described) {
              described
                  .topics()
                  .forEach(topic -> topic.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
            }
          };
      assertThat(brokers.knownSlices(List.of())).contains("tidemark-listed-0");

      front.change =
          front.change.andThen((_, answer) -> {
            if (answer instanceof ListTransactionsResponseData listed) {
              listed.setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code());
            }
          });
      assertThatThrownBy(() -> brokers.knownSlices(List.of()))
          .isInstanceOf(ExecutionException.class);
    }
  }
}
