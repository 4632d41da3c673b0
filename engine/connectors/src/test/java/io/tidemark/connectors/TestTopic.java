package io.tidemark.connectors;

import static io.tidemark.testkit.Waiting.eagerly;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.standard.StandardConnectors;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A topic of events {@code {"n": 1}}, with a monitor and a reader on it. */
public final class TestTopic implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final String name;
  final TopicMonitor monitor;
  final TopicReader reader;
  final Received received = new Received(List.of(SqlType.INTEGER));

  private final String brokers;
  private final RealSurroundings surroundings = new RealSurroundings();
  private final List<KafkaProducer<String, String>> producers = new ArrayList<>();

  TestTopic(String brokers, String name) {
    this(brokers, name, "");
  }

  TestTopic(String brokers, String name, String moreOptions) {
    this.brokers = brokers;
    this.name = name;
    Relation.Source source =
        Sources.source(
            List.of(new Column("n", SqlType.INTEGER)),
            "connector=kafka format=json brokers=" + brokers + " topic=" + name + moreOptions);
    Connectors connectors = new StandardConnectors(surroundings);
    monitor = (TopicMonitor) connectors.monitor(source);
    reader = (TopicReader) connectors.reader(source, Sources.allColumns(source));
  }

  KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", brokers);
    producers.add(new KafkaProducer<>(all, new StringSerializer(), new StringSerializer()));
    return producers.getLast();
  }

  KafkaProducer<String, String> transactionalProducer(String id) {
    KafkaProducer<String, String> producer = producer(Map.of("transactional.id", name + id));
    producer.initTransactions();
    return producer;
  }

  void write(int partition, int... numbers) {
    write(producer(Map.of()), partition, numbers);
  }

  void write(KafkaProducer<String, String> producer, int partition, int... numbers) {
    for (int n : numbers) {
      var _ = producer.send(new ProducerRecord<>(name, partition, "key" + n % 10, event(n)));
    }
    producer.flush();
  }

  static String event(int n) {
    return "{\"n\": " + n + "}";
  }

  Found awaitFound(Predicate<Found> condition) {
    AtomicReference<SourceMonitor.Finding> finding = new AtomicReference<>();
    await(() ->
        finding.updateAndGet(_ -> monitor.latest()) instanceof Found found
            && condition.test(found));
    return (Found) finding.get();
  }

  void seek(int partition, long offset) {
    reader.seek(awaitFound(_ -> true).identity(), partition, offset);
  }

  void readTo(int partition, long offset) {
    readUntil(() -> reader.position(partition) >= offset || reader.failure().isPresent());
    assertThat(reader.failure()).isEmpty();
    assertThat(reader.position(partition)).isEqualTo(offset);
  }

  String readUntilFailure() {
    readUntil(() -> reader.failure().isPresent());
    return reader.failure().orElseThrow();
  }

  void readUntil(BooleanSupplier condition) {
    await(() -> {
      reader.poll(1000, received);
      return condition.getAsBoolean();
    });
  }

  List<Integer> numbers() {
    return received.rows.stream().map(row -> Integer.valueOf(row.replaceAll("[()]", ""))).toList();
  }

  public static void await(BooleanSupplier condition) {
    eagerly().atMost(PATIENCE).until(condition::getAsBoolean);
  }

  @Override
  public void close() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
    reader.close();
    monitor.close();
    surroundings.close();
  }
}
