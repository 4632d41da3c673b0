package io.tidemark.checker.workload;

import com.google.common.primitives.Longs;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.Trade;
import io.tidemark.checker.schema.Windows;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.LoggerFactory;

/**
 * Sends events to one topic at a steady rate, and aborts every fifth transaction. It records
 * nothing: what counts is what a consumer finds in the log.
 */
final class EventProducer {
  /** The record's key is its serial number, but an upsert has that in this header. */
  static final String SERIAL_HEADER = "serial";

  enum Kind {
    PLAIN,
    TRANSACTIONAL,
    UPSERTS
  }

  private static final int ABORT_EVERY = 5;

  private final Topics topics;
  private final int firstLog;
  private final boolean transactional;
  private final int eventsPerSecond;
  private final int keys;
  private final boolean hasTimes;
  private final boolean hasTrades;
  private final long start = Clock.now();
  private long rounds;
  private long bursts;

  EventProducer(Topics topics, Kind kind, int eventsPerSecond, Load load) {
    this.topics = topics;
    firstLog =
        switch (kind) {
          case PLAIN -> 0;
          case TRANSACTIONAL -> Schema.PARTITIONS;
          case UPSERTS -> Schema.FIRST_UPSERT_LOG;
        };
    transactional = kind == Kind.TRANSACTIONAL;
    this.eventsPerSecond = eventsPerSecond;
    keys = load.keys;
    hasTimes = load.windows;
    hasTrades = load.ordered;
  }

  void runWhile(BooleanSupplier running) {
    while (running.getAsBoolean()) {
      try (var producer =
          new KafkaProducer<>(settings(), new ByteArraySerializer(), new StringSerializer())) {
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
      settings.put("transactional.id", topics.partition(firstLog).topic());
    }
    return settings;
  }

  private void burst(KafkaProducer<byte[], String> producer) {
    if (!transactional) {
      sendDue(producer);
      return;
    }
    producer.beginTransaction();
    sendDue(producer);
    if (++bursts % ABORT_EVERY == 0) {
      producer.flush();
      producer.abortTransaction();
    } else {
      producer.commitTransaction();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An event that is lost here was never ingested.
  private void sendDue(KafkaProducer<byte[], String> producer) {
    long due = (Clock.now() - start) * eventsPerSecond / Clock.SECOND / Schema.PARTITIONS;
    for (; rounds < due; rounds++) {
      for (int log = firstLog; log < firstLog + Schema.PARTITIONS; log++) {
        producer.send(event(topics.partition(log), rounds * Schema.LOGS + log));
      }
    }
  }

  private ProducerRecord<byte[], String> event(TopicPartition to, long serial) {
    if (firstLog != Schema.FIRST_UPSERT_LOG) {
      String json = Events.json(serial, Events.key(serial, keys));
      json = hasTrades ? Trade.of(serial).addTo(json) : json;
      return new ProducerRecord<>(
          to.topic(),
          to.partition(),
          Longs.toByteArray(serial),
          hasTimes ? Windows.withTime(json, serial) : json);
    }
    int key = Events.upsertKey(serial, keys);
    ProducerRecord<byte[], String> upsert =
        new ProducerRecord<>(
            to.topic(),
            to.partition(),
            Integer.toString(key).getBytes(StandardCharsets.UTF_8),
            Events.deletes(serial) ? null : Events.json(serial, key));
    upsert.headers().add(SERIAL_HEADER, Longs.toByteArray(serial));
    return upsert;
  }
}
