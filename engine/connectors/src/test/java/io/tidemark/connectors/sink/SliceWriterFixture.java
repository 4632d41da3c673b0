package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.SinkTarget.SliceWriter;
import io.tidemark.connectors.TestTopic;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A real broker, and writers that are used as a sink uses them. */
abstract class SliceWriterFixture {
  static final String PROGRESS = "progress";

  @TempDir static Path dir;
  static KafkaBroker kafka;
  private final List<SliceWriter> writers = new ArrayList<>();

  @BeforeAll
  static void start() {
    int port = FreePorts.range(2);
    Map<String, String> settings =
        Map.of(
            "authorizer.class.name",
            "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "allow.everyone.if.no.acl.found",
            "true",
            "early.start.listeners",
            "");
    kafka =
        KafkaBroker.start(
            new KafkaBroker.Options(dir.resolve("kafka"), port, port + 1, 512, null, settings));
  }

  @AfterAll
  static void stop() {
    kafka.close();
  }

  @AfterEach
  void closeWriters() {
    writers.forEach(SliceWriter::close);
  }

  static void awaitBrokers(KafkaBroker broker, int count) {
    TestTopic.await(() -> {
      try (Admin admin = broker.admin()) {
        return admin
                .describeCluster()
                .nodes()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .size()
            == count;
      }
    });
  }

  static KafkaProducer<byte[], byte[]> inTransaction(KafkaBroker broker, String id) {
    KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                broker.address(),
                "transactional.id",
                id,
                "transaction.timeout.ms",
                600_000),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  KafkaSink newSink(String topic) {
    kafka.createTopic(topic, 1);
    return sink(kafka.address(), topic, PROGRESS);
  }

  KafkaSink sink(String brokers, String topic, String progress) {
    return sink(brokers, topic, progress, Map.of());
  }

  KafkaSink sink(String brokers, String topic, String progress, Map<String, String> more) {
    Map<String, String> options = new HashMap<>(more);
    options.putAll(
        Map.of(
            "connector",
            "kafka",
            "brokers",
            brokers,
            "topic",
            topic,
            "progress_topic",
            progress,
            "format",
            "json",
            "envelope",
            "append"));
    return new KafkaSink(
        new Sink(topic, List.of(new Column("n", SqlType.BIGINT)), options), writers::add);
  }

  static SliceWriter opened(KafkaSink sink, String slice) {
    return settled(() -> {
      SliceWriter writer = sink.writer(slice, 1 << 20);
      return writer.open().thenApply(_ -> writer);
    });
  }

  static Optional<String> positionOf(KafkaSink sink, String slice) {
    return settled(() -> sink.writer(slice, 1 << 20).open());
  }

  /** Sends with a new writer, and returns that. */
  static SliceWriter send(KafkaSink sink, String slice, int rows, String position) {
    return settled(() -> {
      SliceWriter writer = opened(sink, slice);
      return commit(writer, rows, position).thenApply(_ -> writer);
    });
  }

  static CompletableFuture<?> commit(SliceWriter writer, int rows, String position) {
    LongVector one = new LongVector();
    one.add(1);
    int[] before = new int[rows];
    Arrays.fill(before, Changes.NONE);
    Changes changes =
        new Changes(1, false, new Vector[0], new Vector[] {one}, before, new int[rows], rows);
    return writer.commit(List.of(changes).iterator(), position);
  }

  /** Tries again after failures that may pass, as a sink does. */
  static <T> T settled(Supplier<CompletableFuture<? extends T>> call) {
    AtomicReference<T> result = new AtomicReference<>();
    TestTopic.await(() -> {
      try {
        result.set(call.get().join());
        return true;
      } catch (CompletionException e) {
        if (SinkFailure.of(e).kind() == SinkFailure.Kind.LASTING) {
          throw SinkFailure.of(e);
        }
        System.out.println("Trying again after: " + e.getMessage());
        return false;
      }
    });
    return result.get();
  }
}
