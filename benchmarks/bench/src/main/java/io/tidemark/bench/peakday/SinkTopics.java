package io.tidemark.bench.peakday;

import io.tidemark.bench.check.Verdict;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads what sinks have sent. */
final class SinkTopics {
  static final int PARTITIONS = 8;

  /** Takes each partition's records in order. */
  interface Reader {
    void take(long epoch, String key, @Nullable String value);
  }

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private SinkTopics() {}

  /** Hands over all committed records, and returns their number. */
  static long readAll(String brokers, String topic, Verdict verdict, Reader reader) {
    long records = 0;
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    try (var consumer =
            new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
      IntStream.range(0, PARTITIONS)
          .forEach(
              number -> partitions.put(new TopicPartition(topic, number), OffsetSpec.latest()));
      consumer.assign(partitions.keySet());
      // The consumer's own end offsets lack a commit whose markers are still on their way.
      var ends =
          admin.listOffsets(partitions).all().toCompletionStage().toCompletableFuture().join();
      long deadlineMillis = System.currentTimeMillis() + PATIENCE.toMillis();
      while (ends.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue().offset())) {
        if (System.currentTimeMillis() > deadlineMillis) {
          verdict.addWrong(topic + " cannot be read to its end");
          break;
        }
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
          byte[] epoch = record.headers().lastHeader("tidemark-epoch").value();
          records++;
          reader.take(
              Long.parseLong(new String(epoch, StandardCharsets.UTF_8)),
              record.key(),
              record.value());
        }
      }
    }
    return records;
  }
}
