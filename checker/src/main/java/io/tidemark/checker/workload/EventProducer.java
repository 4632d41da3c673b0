package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Schema;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.LongSerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.LoggerFactory;

/**
 * Sends events to one topic at a steady rate, and aborts every fifth transaction. It records
 * nothing: what counts is what a consumer finds in the log.
 */
final class EventProducer {
  private static final int ABORT_EVERY = 5;

  private final Topics topics;
  private final boolean transactional;
  private final int eventsPerSecond;
  private final int keys;
  private final long start = Clock.now();
  private long rounds;
  private long bursts;

  EventProducer(Topics topics, boolean transactional, int eventsPerSecond, int keys) {
    this.topics = topics;
    this.transactional = transactional;
    this.eventsPerSecond = eventsPerSecond;
    this.keys = keys;
  }

  void runWhile(BooleanSupplier running) {
    while (running.getAsBoolean()) {
      try (var producer =
          new KafkaProducer<>(settings(), new LongSerializer(), new StringSerializer())) {
        if (transactional) {
          producer.initTransactions();
        }
        while (running.getAsBoolean()) {
          burst(producer);
          Clock.sleepMillis(transactional ? 100 : 20);
        }
      } catch (KafkaException e) {
        LoggerFactory.getLogger(EventProducer.class)
            .warn("Starting a new producer after {}", e.toString());
      }
    }
  }

  private Map<String, Object> settings() {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", topics.brokers());
    settings.put("compression.type", "lz4");
    settings.put("batch.size", 128 * 1024);
    if (transactional) {
      settings.put("transactional.id", topics.names().getLast());
    }
    return settings;
  }

  private void burst(KafkaProducer<Long, String> producer) {
    if (!transactional) {
      sendDue(producer, 0);
      return;
    }
    producer.beginTransaction();
    sendDue(producer, Schema.PARTITIONS);
    if (++bursts % ABORT_EVERY == 0) {
      producer.flush();
      producer.abortTransaction();
    } else {
      producer.commitTransaction();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An event that is lost here was never ingested.
  private void sendDue(KafkaProducer<Long, String> producer, int firstLog) {
    long due = (Clock.now() - start) * eventsPerSecond / Clock.SECOND / Schema.PARTITIONS;
    for (; rounds < due; rounds++) {
      for (int log = firstLog; log < firstLog + Schema.PARTITIONS; log++) {
        long serial = rounds * Schema.LOGS + log;
        TopicPartition to = topics.partition(log);
        producer.send(
            new ProducerRecord<>(to.topic(), to.partition(), serial, Events.json(serial, keys)));
      }
    }
  }
}
