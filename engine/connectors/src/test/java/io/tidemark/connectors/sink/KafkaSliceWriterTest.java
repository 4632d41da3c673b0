package io.tidemark.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.SinkTarget.SliceWriter;
import io.tidemark.connectors.TestTopic;
import io.tidemark.plan.Sink;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.TcpProxy;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a slice's writer makes of real brokers that crash, lose records or are cut off. */
@Tag("slow")
class KafkaSliceWriterTest {
  private static final String PROGRESS = "progress";

  @TempDir static Path dir;
  private static KafkaBroker kafka;
  private final List<SliceWriter> writers = new ArrayList<>();

  @BeforeAll
  static void start() {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
  }

  @AfterAll
  static void stop() {
    kafka.close();
  }

  @AfterEach
  void closeWriters() {
    writers.forEach(SliceWriter::close);
  }

  @Test
  void aCrashStopsOnlyTheSliceWhoseRecordsWereLostThoughOthersHaveTakenTheirOffsets()
      throws Exception {
    KafkaSink sink = newSink("cut");
    Path log = kafka.logDir().resolve("cut-0/00000000000000000000.log");
    send(sink, "tidemark-cut-0", 3, "kept");
    assertThat(positionOf(sink, "tidemark-cut-0")).contains("kept");
    long keptBytes = Files.size(log);
    send(sink, "tidemark-cut-1", 3, "lost");
    // This waits for the commit's markers, which a broker that is killed may never write.
    SliceWriter idle = opened(sink, "tidemark-cut-1");

    kafka.kill();
    try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
      file.truncate(keptBytes);
    }
    kafka.restart();
    send(sink, "tidemark-cut-0", 100, "more");

    assertThatThrownBy(() -> settled(idle::verify)).hasMessageContaining("have lost records");
    assertThatThrownBy(() -> positionOf(sink, "tidemark-cut-1"))
        .hasMessageContaining("have lost records that were sent to partition 0 of topic cut");
    assertThat(positionOf(sink, "tidemark-cut-0")).contains("more");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewSinkFencesOnlyThoseOfItsTopicThatAreGone(boolean hadOtherProgressTopic) {
    String topic = "reused-" + hadOtherProgressTopic;
    KafkaSink sink = newSink(topic);
    String living = "living" + sink.identitySuffix;
    SliceWriter spared = send(sink, "tidemark-" + living + "-0", 1, "1");
    // Release 0.4.0 gave its sinks no suffix.
    SliceWriter dropped =
        hadOtherProgressTopic
            ? opened(
                sink(kafka.address(), topic, "other"), "tidemark-old" + sink.identitySuffix + "-3")
            : opened(sink, "tidemark-old-3");

    opened(sink, "tidemark-new" + sink.identitySuffix + "-0")
        .fenceEarlierSinks(List.of(living))
        .join();

    assertThatThrownBy(() -> commit(dropped, 1, "late").join())
        .hasCauseInstanceOf(SinkFailure.class);
    commit(spared, 1, "2").join();
  }

  @Test
  void aPositionOfRelease040IsReadBehindATransactionThatNobodyWillEnd() throws Exception {
    KafkaSink sink = newSink("upgraded");
    opened(sink, "tidemark-first-0");
    try (SinkBrokers brokers = new SinkBrokers(sink);
        var orphan = inTransaction(kafka, "tidemark-orphan-0");
        var old = inTransaction(kafka, "tidemark-upgraded-0")) {
      orphan.send(ProgressTopic.record(sink, "tidemark-orphan-0", "never committed")).get();
      String value = brokers.describeTarget().topicId() + " 1 7 3 42 AAAAAAAAACoD 0";
      old.send(ProgressTopic.record(sink, "tidemark-upgraded-0", value)).get();
      old.commitTransaction();

      assertThat(positionOf(sink, "tidemark-upgraded-0")).contains("1 7 3 42 AAAAAAAAACoD 0");
    }
  }

  @Test
  void troubleWithTheProgressTopicNamesThatTopic() {
    KafkaSink sink = newSink("fine");
    kafka.createTopic("expiring", 1);

    assertThatThrownBy(() -> send(sink, "tidemark-long-0", 1, "x".repeat(2 << 20)))
        .hasMessageContaining("too large for topic progress");
    assertThatThrownBy(
            () -> settled(() -> sink(kafka.address(), "fine", "expiring").positions(List.of())))
        .hasMessageContaining("progress topic expiring would delete the sink's position");
  }

  @Test
  void aBrokerThatHasLostTheLeadWithoutKnowingGivesNoOutdatedPosition() throws Exception {
    int port = FreePorts.range(2);
    try (TcpProxy link = new TcpProxy(port + 1);
        KafkaBroker first =
            KafkaBroker.start(
                new KafkaBroker.Options(
                    dir.resolve("1"),
                    port,
                    port + 1,
                    512,
                    null,
                    Map.of(
                        "advertised.listeners",
                        "PLAINTEXT://127.0.0.1:%d,CONTROLLER://%s"
                            .formatted(port, link.address()))));
        Admin admin = first.admin()) {
      // So the first broker has the topic, and coordinates the transactions.
      first.createTopic("out", 1);
      inTransaction(first, "any").close();
      try (KafkaBroker second =
          first.startSecond(
              dir.resolve("2"), Map.of("controller.quorum.voters", "1@" + link.address()))) {
        awaitBrokers(first, 2);
        NewTopic progress = new NewTopic(PROGRESS, Map.of(0, List.of(2, 1)));
        admin
            .createTopics(List.of(progress.configs(Map.of("cleanup.policy", "compact"))))
            .all()
            .get();
        KafkaSink sink = sink(first.address(), "out", PROGRESS);
        List<String> slices =
            List.of("tidemark-a-0", "tidemark-a-1", "tidemark-a-2", "tidemark-a-3");
        slices.forEach(slice -> send(sink, slice, 1, "outdated"));
        link.cut(true);
        awaitBrokers(first, 1);
        slices.forEach(slice -> send(sink, slice, 1, "latest"));

        KafkaSink misled = sink(second.address(), "out", PROGRESS);
        var answers = slices.stream().map(slice -> misled.writer(slice, 1 << 20).open()).toList();

        assertThat(answers)
            .extracting(answer ->
                answer
                    .handle((found, thrown) ->
                        thrown == null
                            ? found.orElse("none")
                            : SinkFailure.of(thrown).kind().name())
                    .join())
            .isSubsetOf("latest", "PASSING");
      }
    }
  }

  private static void awaitBrokers(KafkaBroker broker, int count) {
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

  private static KafkaProducer<byte[], byte[]> inTransaction(KafkaBroker broker, String id) {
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

  private KafkaSink newSink(String topic) {
    kafka.createTopic(topic, 1);
    return sink(kafka.address(), topic, PROGRESS);
  }

  private KafkaSink sink(String brokers, String topic, String progress) {
    Map<String, String> options =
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
            "append");
    return new KafkaSink(
        new Sink(topic, List.of(new Column("n", SqlType.BIGINT)), options), writers::add);
  }

  private static SliceWriter opened(KafkaSink sink, String slice) {
    return settled(() -> {
      SliceWriter writer = sink.writer(slice, 1 << 20);
      return writer.open().thenApply(_ -> writer);
    });
  }

  private static Optional<String> positionOf(KafkaSink sink, String slice) {
    return settled(() -> sink.writer(slice, 1 << 20).open());
  }

  /** Sends with a new writer, and returns that. */
  private static SliceWriter send(KafkaSink sink, String slice, int rows, String position) {
    return settled(() -> {
      SliceWriter writer = opened(sink, slice);
      return commit(writer, rows, position).thenApply(_ -> writer);
    });
  }

  private static CompletableFuture<?> commit(SliceWriter writer, int rows, String position) {
    LongVector one = new LongVector();
    one.add(1);
    int[] before = new int[rows];
    Arrays.fill(before, Changes.NONE);
    Changes changes =
        new Changes(1, false, new Vector[0], new Vector[] {one}, before, new int[rows], rows);
    return writer.commit(List.of(changes).iterator(), position);
  }

  /** Tries again after failures that may pass, as a sink does. */
  private static <T> T settled(Supplier<CompletableFuture<? extends T>> call) {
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
