package io.tidemark.bench.reading;

import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.marketplace.EventStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Reads a backlog with kafka-clients' own consumer, tuned, and the engine's decoder. */
final class ConsumerCost {
  private ConsumerCost() {}

  static long read(String brokers, EventStream stream, long[] ends) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "isolation.level",
            "read_committed",
            "max.poll.records",
            4000,
            "fetch.max.bytes",
            8 << 20,
            "fetch.max.wait.ms",
            20,
            "receive.buffer.bytes",
            -1);
    JsonDecoder decoder = new JsonDecoder(Definitions.columns(stream), Definitions.wanted(stream));
    long events = 0;
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
      List<TopicPartition> partitions =
          IntStream.range(0, ends.length)
              .mapToObj(p -> new TopicPartition(stream.sqlName(), p))
              .toList();
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      while (events < LongStream.of(ends).sum()) {
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(Duration.ofMillis(20))) {
          ByteBuffer value = record.value();
          int from = value.arrayOffset() + value.position();
          events += decoder.add(value.array(), from, from + value.remaining()) == null ? 1 : 0;
        }
        decoder.flush(_ -> {});
      }
    }
    return events;
  }
}
