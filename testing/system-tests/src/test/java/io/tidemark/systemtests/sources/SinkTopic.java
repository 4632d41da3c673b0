package io.tidemark.systemtests.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.testkit.KafkaBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A topic, as Kafka's own consumer reads it with {@code read_committed}. */
final class SinkTopic implements AutoCloseable {
  private static final int PARTITIONS = 3;

  private final KafkaConsumer<String, String> consumer;
  private final List<Sent> records = new ArrayList<>();

  record Sent(long epoch, String key, String value) {}

  SinkTopic(KafkaBroker kafka, String name, Map<String, String> settings) {
    this(kafka, created(kafka, name, settings), PARTITIONS);
  }

  /** Reads one that exists. */
  SinkTopic(KafkaBroker kafka, String name, int partitions) {
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                kafka.address(),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                100_000),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        IntStream.range(0, partitions)
            .mapToObj(number -> new TopicPartition(name, number))
            .toList());
  }

  private static String created(KafkaBroker kafka, String name, Map<String, String> settings) {
    kafka.createTopic(name, PARTITIONS, settings);
    return name;
  }

  /** Returns the records that have come so far. */
  List<Sent> read() {
    for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
      long epoch =
          Long.parseLong(new String(record.headers().lastHeader("tidemark-epoch").value(), UTF_8));
      records.add(new Sent(epoch, record.key(), record.value()));
    }
    return records;
  }

  /** Returns the records, once those of all finished transactions have come. */
  List<Sent> readToEnd() {
    consumer
        .endOffsets(consumer.assignment())
        .forEach((partition, end) -> {
          while (consumer.position(partition) < end) {
            var _ = read();
          }
        });
    return records;
  }

  @Override
  public void close() {
    consumer.close();
  }
}
