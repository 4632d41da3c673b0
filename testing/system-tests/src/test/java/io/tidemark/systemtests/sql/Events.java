package io.tidemark.systemtests.sql;

import io.tidemark.testkit.KafkaBroker;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A Kafka topic, which the cluster reads as the source {@code events}. Views of sources have
 * operators of their own.
 */
final class Events implements AutoCloseable {
  static final String COLUMNS = "(a integer, b numeric(6, 2))";
  static final int PARTITIONS = 2;

  private final String brokers;
  private final String topic;
  private final KafkaProducer<String, String> producer;
  private final long[] offsets = new long[PARTITIONS];

  Events(KafkaBroker kafka, String topic) {
    this.brokers = kafka.address();
    this.topic = topic;
    kafka.createTopic(topic, PARTITIONS);
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", brokers), new StringSerializer(), new StringSerializer());
  }

  String definition() {
    return "create source events %s with (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json')"
        .formatted(COLUMNS, brokers, topic);
  }

  /** Sends an event, and returns the query that waits for it. */
  String send(int partition, String a, String b) {
    String json = "{\"a\": %s, \"b\": %s}".formatted(a, b);
    var _ = producer.send(new ProducerRecord<>(topic, partition, null, json));
    producer.flush();
    return "select wait_for_offset('events', %d, %d)".formatted(partition, offsets[partition]++);
  }

  @Override
  public void close() {
    producer.close();
  }
}
