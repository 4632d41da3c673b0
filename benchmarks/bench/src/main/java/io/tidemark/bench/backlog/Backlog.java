package io.tidemark.bench.backlog;

import io.tidemark.bench.load.EventLoad;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Topics that Kafka holds in full. */
public record Backlog(String brokers, Map<String, Long> eventsByTopic) {
  private static final Duration FOREVER = Duration.ofMillis(-1);

  /** Creates the topics and fills them, on all processors. */
  public static Backlog write(String brokers, List<? extends Topic> topics)
      throws InterruptedException, ExecutionException {
    Map<String, Long> events = new LinkedHashMap<>();
    for (Topic topic : topics) {
      EventLoad.createTopics(brokers, List.of(topic.name()), topic.partitions(), FOREVER);
      events.put(
          topic.name(),
          IntStream.range(0, topic.partitions())
              .parallel()
              .mapToLong(partition -> write(brokers, topic, partition))
              .sum());
    }
    // Writing swells the heap by gigabytes, which the engine is about to need.
    System.gc();
    return new Backlog(brokers, events);
  }

  public long events() {
    return eventsByTopic.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the part of this backlog that lies in these topics. */
  public Backlog only(Collection<String> topics) {
    Map<String, Long> events = new LinkedHashMap<>(eventsByTopic);
    events.keySet().retainAll(topics);
    return new Backlog(brokers, events);
  }

  private static long write(String brokers, Topic topic, int partition) {
    String name = topic.name();
    AtomicLong written = new AtomicLong();
    AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    try (KafkaProducer<byte[], byte[]> producer = EventLoad.producer(brokers)) {
      topic.generate(
          partition,
          (millis, key, value) -> {
            var _ =
                producer.send(
                    new ProducerRecord<>(name, partition, millis, key, value),
                    (_, error) -> {
                      if (error == null) {
                        written.incrementAndGet();
                      } else {
                        failure.set(error);
                      }
                    });
          });
    }
    if (failure.get() != null) {
      throw new IllegalStateException("cannot write to the topic " + name, failure.get());
    }
    return written.get();
  }
}
