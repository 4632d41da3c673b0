package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A run's topics: plain, transactional and upserts. Their partitions are numbered as logs. */
record Topics(String brokers, List<String> names) {
  static Topics create(String brokers) {
    String prefix = "tidemark-check-" + Clock.now();
    List<String> names = List.of(prefix + "-plain", prefix + "-transactional", prefix + "-upserts");
    return create(brokers, names);
  }

  static Topics create(String brokers, List<String> names) {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      admin
          .createTopics(
              names.stream()
                  .map(name -> new NewTopic(name, Optional.of(Schema.PARTITIONS), Optional.empty()))
                  .toList())
          .all()
          .get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("cannot create topics at " + brokers, e);
    }
    return new Topics(brokers, names);
  }

  TopicPartition partition(int log) {
    return new TopicPartition(names.get(log / Schema.PARTITIONS), log % Schema.PARTITIONS);
  }

  KafkaConsumer<byte[], byte[]> newConsumer() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            100_000);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
