package io.tidemark.connectors;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.SourceMonitor.Unreachable;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.TailDoubt;
import io.tidemark.testkit.KafkaBroker;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each promise about Kafka, on a real broker. */
@Tag("slow")
class KafkaRulesTest {
  private static KafkaBroker broker;
  private static Admin admin;
  private final List<TestTopic> topics = new ArrayList<>();

  @BeforeAll
  static void startBroker(@TempDir Path dir) {
    broker = KafkaBroker.start(dir);
    admin = broker.admin();
  }

  @AfterAll
  static void stopBroker() {
    admin.close();
    broker.close();
  }

  @AfterEach
  void closeTopics() {
    topics.forEach(TestTopic::close);
  }

  @Test
  void everyCodecIsReadAndASeekRepeatsFromTheMiddleOfABatch() {
    TestTopic topic = create("codecs", 1, Map.of());
    int next = 0;
    for (String codec : List.of("none", "lz4", "zstd", "gzip", "snappy")) {
      var producer =
          topic.producer(
              Map.of("compression.type", codec, "batch.size", 500_000, "linger.ms", 999));
      topic.write(producer, 0, IntStream.range(next, next + 10_000).toArray());
      next += 10_000;
    }
    topic.seek(0, 0);
    topic.readTo(0, 50_000);
    assertThat(topic.numbers()).isEqualTo(range(0, 50_000));

    topic.received.rows.clear();
    topic.seek(0, 12_345);
    topic.readTo(0, 50_000);
    assertThat(topic.numbers()).isEqualTo(range(12_345, 50_000));
    assertThat(topic.reader.eventsLeft()).isZero();
  }

  @Test
  void randomSeeksAndLimitsNeverLoseOrRepeatAnEvent() {
    TestTopic topic = create("seeks", 1, Map.of());
    topic.write(topic.producer(Map.of("batch.size", 700)), 0, IntStream.range(0, 5000).toArray());
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      int from = random.nextInt(4000);
      int to = from + random.nextInt(1000);
      // This seek's fetch is still under way when the next seek comes.
      topic.seek(0, random.nextInt(5000));
      topic.reader.poll(0, topic.received);
      topic.seek(0, from);
      topic.reader.limit(0, to);
      topic.received.rows.clear();
      topic.readTo(0, to);
      assertThat(topic.numbers()).isEqualTo(range(from, to));
    }
  }

  @Test
  void batchesLargerThanAPartitionsShareOfAFetchAreReadWhileOthersWait() {
    int partitions = 24;
    TestTopic topic = create("large", partitions, Map.of());
    var producer = topic.producer(Map.of());
    String padded = "{\"n\": 1, \"padding\": \"" + "x".repeat(600_000) + "\"}";
    for (int i = 0; i < 3 * partitions; i++) {
      var _ = producer.send(new ProducerRecord<>(topic.name, i % partitions, "", padded));
    }
    producer.flush();
    for (int partition = 0; partition < partitions; partition++) {
      topic.seek(partition, 0);
      topic.reader.limit(partition, partition % 2 == 0 ? 0 : SourceReader.UNLIMITED);
    }
    topic.readUntil(() -> topic.numbers().size() == 3 * partitions / 2);
    assertThat(topic.reader.position(0)).isZero();
    assertThat(topic.reader.position(1)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortedTransactionsAreLeftOutAndThePositionPassesTheLastMarker(boolean needsAll) {
    TestTopic topic = create("aborted-" + needsAll, 1, Map.of());
    var first = topic.transactionalProducer("first");
    var second = topic.transactionalProducer("second");
    first.beginTransaction();
    topic.write(first, 0, 1, 2);
    second.beginTransaction();
    topic.write(second, 0, 3);
    topic.write(first, 0, 4);
    first.abortTransaction();
    second.commitTransaction();
    first.beginTransaction();
    topic.write(first, 0, 5);
    first.commitTransaction();

    if (needsAll) {
      topic.reader.needsAllBefore(new long[] {8});
    }
    topic.seek(0, 0);
    topic.readTo(0, 8);
    assertThat(topic.numbers()).containsExactly(3, 5);

    topic.seek(0, 1);
    topic.readTo(0, 8);
    assertThat(topic.numbers()).containsExactly(3, 5, 3, 5);
  }

  @Test
  void aTransactionIsReadAlthoughItsMarkerLiesFarBehindAnOpenOne() {
    TestTopic topic = create("long", 1, Map.of());
    var first = topic.transactionalProducer("first");
    var second = topic.transactionalProducer("second");
    first.beginTransaction();
    topic.write(first, 0, IntStream.range(0, 50_000).toArray());
    second.beginTransaction();
    topic.write(second, 0, IntStream.range(0, 50_000).toArray());
    first.commitTransaction();

    topic.seek(0, 0);
    topic.readTo(0, 50_000);
    second.abortTransaction();
    topic.readTo(0, 100_002);
    assertThat(topic.numbers()).isEqualTo(range(0, 50_000));
  }

  @Test
  void anOpenTransactionHoldsBackWhatFollowsItAndIsNoBacklog() {
    TestTopic topic = create("open", 1, Map.of());
    var producer = topic.transactionalProducer("only");
    topic.write(0, 1);
    producer.beginTransaction();
    topic.write(producer, 0, 2);
    topic.write(0, 3);

    topic.seek(0, 0);
    topic.readTo(0, 1);
    assertThat(topic.reader.eventsLeft()).isZero();
    assertThat(topic.awaitFound(found -> found.ends()[0] > 0).ends()).containsExactly(1);
    assertThat(topic.awaitFound(found -> found.writtenEnds()[0] == 3).eventsAfter(new long[] {1}))
        .isEqualTo(2);

    producer.commitTransaction();
    topic.readTo(0, 4);
    assertThat(topic.numbers()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"latest, 3", "1970-01-02, 2"})
  void anOpenTransactionDoesNotMoveWhereASourceBegins(String start, long offset) {
    TestTopic topic = create("from" + start, 1, Map.of("retention.ms", "-1"));
    var open = topic.transactionalProducer("open");
    open.beginTransaction();
    var _ = open.send(new ProducerRecord<>(topic.name, 0, 1L, "", TestTopic.event(0)));
    open.flush();
    var producer = topic.producer(Map.of());
    var _ = producer.send(new ProducerRecord<>(topic.name, 0, 2L, "", TestTopic.event(1)));
    topic.write(producer, 0, 2);

    topics.add(new TestTopic(broker.address(), topic.name, " start_at=" + start));
    TestTopic later = topics.getLast();
    assertThat(later.awaitFound(_ -> true).chosen().offsets()).containsExactly(offset);

    later.seek(0, offset);
    open.abortTransaction();
    later.readTo(0, 4);
    assertThat(later.numbers()).isEqualTo(range((int) offset, 3));
  }

  @Test
  void neitherAMarkerNorAnAbortedRecordIsWhereASourceBegins() {
    TestTopic topic = create("copied", 2, Map.of("retention.ms", "-1"));
    var copier = topic.transactionalProducer("copier");
    for (long second : List.of(1L, 9L, 2L, 8L)) {
      copier.beginTransaction();
      var _ =
          copier.send(new ProducerRecord<>(topic.name, 0, 1000 * second, "", "x".repeat(700_000)));
      var _ = copier.send(new ProducerRecord<>(topic.name, 1, second, "", ""));
      copier.flush();
      if (second == 9) {
        copier.abortTransaction();
      } else {
        copier.commitTransaction();
      }
    }
    var _ = topic.awaitFound(found -> found.ends()[0] == 8 && found.ends()[1] == 8);

    topics.add(new TestTopic(broker.address(), topic.name, " start_at=1970-01-01T00:00:05Z"));

    assertThat(topics.getLast().awaitFound(_ -> true).chosen().offsets()).containsExactly(6, 8);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 0"})
  void aStartThatDependsOnAnOpenTransactionWaitsForItsEnd(boolean commits, long offset) {
    TestTopic topic = create("undecided" + offset, 1, Map.of("retention.ms", "-1"));
    var open = topic.transactionalProducer(topic.name);
    open.beginTransaction();
    sendDated(topic, open, 9000);
    sendDated(topic, topic.producer(Map.of()), 1000, 8000);

    topics.add(new TestTopic(broker.address(), topic.name, " start_at=1970-01-01T00:00:05Z"));
    TestTopic later = topics.getLast();
    TestTopic.await(() ->
        !(later.monitor.latest() instanceof Unreachable(String reason, _))
            || reason.contains("open transaction"));
    if (commits) {
      open.commitTransaction();
    } else {
      open.abortTransaction();
    }

    assertThat(later.awaitFound(_ -> true).chosen().offsets()).containsExactly(offset);
  }

  @Test
  void itDoesNotWaitIfTheSameEventsFollowEitherWay() {
    TestTopic topic = create("ordered", 1, Map.of("retention.ms", "-1"));
    var open = topic.transactionalProducer(topic.name);
    open.beginTransaction();
    sendDated(topic, open, 1000, 6000, 2000);
    sendDated(topic, topic.producer(Map.of()), 8000, 3000);

    topics.add(new TestTopic(broker.address(), topic.name, " start_at=1970-01-01T00:00:05Z"));

    assertThat(topics.getLast().awaitFound(_ -> true).chosen().offsets()).containsExactly(1);
    open.abortTransaction();
  }

  private static void sendDated(TestTopic topic, Producer<String, String> producer, long... times) {
    for (long millis : times) {
      var _ = producer.send(new ProducerRecord<>(topic.name, 0, millis, "", ""));
    }
    producer.flush();
  }

  @Test
  void gapsInACompactedTopicArePassedUnlessAllEventsAreNeeded() {
    TestTopic topic =
        create(
            "compacted",
            1,
            Map.of(
                "cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    var producer = topic.producer(Map.of());
    topic.write(producer, 0, 1, 11, 2, 21);
    long later = System.currentTimeMillis() + 1000;
    var _ = producer.send(new ProducerRecord<>(topic.name, 0, later, "last", TestTopic.event(3)));
    producer.flush();

    TestTopic.await(() -> {
      topic.received.rows.clear();
      topic.seek(0, 0);
      topic.readTo(0, 5);
      return topic.numbers().equals(List.of(2, 21, 3));
    });

    topic.reader.needsAllBefore(new long[] {5});
    topic.seek(0, 2);
    topic.readTo(0, 5);
    topic.seek(0, 0);
    topic.readUntil(() -> topic.reader.failure().isPresent() || topic.reader.position(0) == 5);
    assertThat(topic.reader.failureKind()).isEqualTo(SourceFailure.Kind.HISTORY_GONE);
  }

  @Test
  void aGapStopsTheReaderIfDeletesWereEverKeptForTooShortATime() {
    TestTopic topic =
        create(
            "raised",
            1,
            Map.of(
                "cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    var producer = topic.producer(Map.of());
    topic.write(producer, 0, 1, 11);
    long now = System.currentTimeMillis();
    var _ =
        producer.send(new ProducerRecord<>(topic.name, 0, now + 1000, "last", TestTopic.event(3)));
    producer.flush();
    assertThat(topic.awaitFound(_ -> true).cleanup().deleteRetentionMillis())
        .isEqualTo(Duration.ofDays(1).toMillis());

    topic.reader.needs(new NeededRecords(now, now, now - 1, new long[0], List.of()));
    TestTopic.await(() -> {
      topic.received.rows.clear();
      topic.seek(0, 0);
      topic.readTo(0, 3);
      return topic.numbers().equals(List.of(11, 3));
    });

    topic.reader.needs(new NeededRecords(now, now, now + 1, new long[0], List.of()));
    topic.seek(0, 0);
    topic.readUntil(() -> topic.reader.failure().isPresent() || topic.reader.position(0) == 3);
    assertThat(topic.reader.failure().orElse("")).contains("raised");
    assertThat(topic.reader.failureKind()).isEqualTo(SourceFailure.Kind.RECORDS_GONE);
  }

  @Test
  void aPartitionStopsAtItsLimitWhateverItsRecordsTimes() {
    TestTopic topic = create("limited", 1, Map.of("retention.ms", "-1"));
    var producer = topic.producer(Map.of());
    for (long time : new long[] {10, 9000, 40, 15}) {
      var _ =
          producer.send(new ProducerRecord<>(topic.name, 0, time, "", TestTopic.event((int) time)));
    }
    producer.flush();
    topic.seek(0, 0);
    assertThat(topic.reader.eventsLeft()).isEqualTo(SourceReader.UNKNOWN);

    topic.reader.limit(0, 2);
    topic.readTo(0, 2);
    assertThat(topic.numbers()).containsExactly(10, 9000);
    assertThat(topic.reader.eventsLeft()).isEqualTo(2);

    topic.reader.limit(0, 4);
    topic.readTo(0, 4);
    assertThat(topic.numbers()).containsExactly(10, 9000, 40, 15);
  }

  @Test
  void partitionsThatWaitAtTheirLimitsGiveUpTheirMemoryToOneThatIsDue() {
    int partitions = 60;
    TestTopic topic = create("crowded", partitions, Map.of("retention.ms", "-1"));
    var producer = topic.producer(Map.of());
    String padded = "{\"n\": 1, \"padding\": \"" + "x".repeat(600_000) + "\"}";
    for (int i = 0; i < 3 * partitions; i++) {
      long time = (long) partitions - i % partitions;
      var _ = producer.send(new ProducerRecord<>(topic.name, i % partitions, time, "", padded));
    }
    producer.flush();
    IntStream.range(0, partitions).forEach(partition -> topic.seek(partition, 0));
    for (int time = 10; time <= partitions; time += 10) {
      int due = 3 * time;
      for (int partition = 0; partition < partitions; partition++) {
        topic.reader.limit(partition, partitions - partition <= time ? 3 : 0);
      }
      topic.readUntil(() -> topic.numbers().size() >= due);
      assertThat(topic.numbers()).hasSize(due);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void byDefaultJustTheEventsBeforeEachPositionArriveAndNoBadOneIsPassed(int seed) {
    Random random = new Random(seed);
    int partitions = 3;
    int events = 20_000;
    int bad = seed == 1 ? 0 : random.nextInt(events);
    TestTopic topic = create("stopping" + seed, partitions, Map.of());
    var producer =
        topic.producer(
            Map.of(
                "compression.type",
                seed % 2 == 0 ? "lz4" : "none",
                "batch.size",
                seed > 3 ? 500_000 : 700,
                "linger.ms",
                999));
    for (int n = 0; n < partitions * events; n++) {
      String value = n == partitions * bad ? "{\"n\": \"none\"}" : TestTopic.event(n);
      var _ = producer.send(new ProducerRecord<>(topic.name, n % partitions, null, value));
    }
    producer.flush();
    IntStream.range(0, partitions).forEach(partition -> topic.seek(partition, 0));

    assertThat(topic.readUntilFailure()).contains("reject = '0:%d'".formatted(bad));
    assertThat(topic.reader.position(0)).isEqualTo(bad);
    assertThat(topic.received.rejections).isEmpty();
    assertThat(topic.numbers().stream().sorted().toList())
        .isEqualTo(
            IntStream.range(0, partitions * events)
                .filter(n -> n / partitions < topic.reader.position(n % partitions))
                .boxed()
                .toList());
  }

  @Test
  void unreadableEventsAreRejectedAndTheirNeighboursAreNot() {
    broker.createTopic("untidy", 1);
    TestTopic topic = new TestTopic(broker.address(), "untidy", " on_error=reject");
    topics.add(topic);
    var producer = topic.producer(Map.of());
    for (String value : Arrays.asList("{\"n\":1}", "{\"n\":", "2}", null, "{\"N\":\"3\"}")) {
      var _ = producer.send(new ProducerRecord<>(topic.name, value));
    }
    producer.flush();
    topic.seek(0, 0);
    topic.readTo(0, 5);
    assertThat(topic.numbers()).containsExactly(1, 3);
    assertThat(topic.received.rejections).containsExactly("0@1 {\"n\":", "0@2 2}", "0@3 ");
  }

  @Test
  void anAddedPartitionIsFoundAndReadFromItsStart() throws Exception {
    TestTopic topic = create("growing", 1, Map.of());
    topic.write(0, 1);
    topic.seek(0, 0);
    topic.readTo(0, 1);

    admin.createPartitions(Map.of(topic.name, NewPartitions.increaseTo(2))).all().get();
    var found = topic.awaitFound(latest -> latest.ends().length == 2);
    topic.write(1, 2, 3);
    topic.seek(1, found.starts()[1]);
    topic.readTo(1, 2);
    assertThat(topic.numbers()).containsExactly(1, 2, 3);
  }

  @Test
  void aRecreatedTopicStopsTheReaderEvenIfItIsLongerThanTheOldOne() throws Exception {
    TestTopic topic = create("recreated", 1, Map.of());
    topic.write(0, 1, 2);
    topic.seek(0, 0);
    topic.readTo(0, 2);
    String identity = topic.awaitFound(_ -> true).identity();

    admin.deleteTopics(List.of(topic.name)).all().get();
    broker.createTopic(topic.name, 1);
    topic.awaitFound(found -> !found.identity().equals(identity));
    topic.write(0, 7, 8, 9);
    assertThat(topic.readUntilFailure()).contains("deleted and created again");
    assertThat(topic.numbers()).containsExactly(1, 2);
  }

  @Test
  void retentionPassingTheOffsetStopsTheReader() throws Exception {
    TestTopic topic = create("expired", 1, Map.of());
    topic.write(0, 1, 2, 3);
    admin
        .deleteRecords(Map.of(new TopicPartition(topic.name, 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    topic.awaitFound(found -> found.starts()[0] == 2);

    topic.seek(0, 1);
    assertThat(topic.readUntilFailure()).contains("partition 0", "offset 1", "retention");
    assertThat(topic.numbers()).isEmpty();
  }

  @Test
  void aMissingTopicIsReportedAndNotCreated() throws Exception {
    TestTopic topic = open(broker.address().replace("127.0.0.1", "localhost"), "missing");
    var missing = new Unreachable("topic \"missing\" does not exist", true);
    TestTopic.await(() -> topic.monitor.latest().equals(missing));
    assertThat(admin.listTopics().names().get()).doesNotContain(topic.name);

    broker.createTopic(topic.name, 2);
    assertThat(topic.awaitFound(_ -> true).ends()).containsExactly(0, 0);
  }

  /** One story, because each restart of the broker takes seconds. */
  @Test
  void afterAnOutageReadingGoesOnUnlessTheLogLostWhatWasRead() throws IOException {
    TestTopic intact = create("intact", 1, Map.of());
    TestTopic shorter = create("shorter", 1, Map.of());
    TestTopic regrown = create("regrown", 1, Map.of());
    Map<TestTopic, Long> bytesOfFirstEvent = new HashMap<>();
    for (TestTopic topic : topics) {
      topic.write(0, 1);
      bytesOfFirstEvent.put(topic, Files.size(segmentOf(topic)));
      topic.write(0, 2);
      topic.seek(0, 0);
      topic.readTo(0, 2);
    }

    topics.add(new TestTopic(broker.address(), regrown.name, " start_at=latest"));
    TestTopic unread = topics.getLast();
    Places latest = requireNonNull(unread.awaitFound(_ -> true).chosen());

    // It has fetched all that it may hold, so it asks for nothing when the broker is back.
    TestTopic full = create("full", 1, Map.of());
    var producer = full.producer(Map.of());
    for (int i = 0; i < 40; i++) {
      var _ = producer.send(new ProducerRecord<>(full.name, "x".repeat(600_000)));
    }
    producer.flush();
    full.seek(0, 0);
    full.reader.limit(0, 0);
    full.readUntil(() -> full.reader.eventsLeft() > 0);
    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());

    broker.kill();
    intact.readUntil(() -> intact.monitor.latest() instanceof Unreachable);
    full.readUntil(full.reader::isCutOff);
    assertThat(intact.reader.failure()).isEmpty();
    for (TestTopic topic : List.of(shorter, regrown)) {
      try (FileChannel segment = FileChannel.open(segmentOf(topic), StandardOpenOption.WRITE)) {
        segment.truncate(bytesOfFirstEvent.get(topic));
      }
    }
    broker.restart();

    full.readUntil(() -> full.reader.obstacle().isEmpty());
    intact.write(0, 3);
    intact.readTo(0, 3);
    assertThat(intact.numbers()).containsExactly(1, 2, 3);
    assertThat(shorter.readUntilFailure()).contains("truncated");
    regrown.write(0, 7, 8, 9);
    assertThat(regrown.readUntilFailure()).contains("truncated");
    assertThat(regrown.numbers()).containsExactly(1, 2);

    // A reader that opens only now, as after a restart of the cluster, has just the mark to go by.
    TestTopic reopened = open(broker.address(), regrown.name);
    reopened.seek(0, regrown.reader.position(0));
    reopened.reader.expect(0, regrown.reader.mark(0));
    assertThat(reopened.readUntilFailure()).contains("truncated");
    assertThat(reopened.numbers()).isEmpty();

    unread.seek(0, latest.offsets()[0]);
    unread.reader.expect(0, latest.marks()[0]);
    assertThat(unread.readUntilFailure()).contains("truncated");

    // A monitor notes the loss in the mark, which then holds only if the record is back.
    Places read = new Places(new long[] {2}, new int[] {regrown.reader.mark(0)});
    TestTopic.await(() -> regrown.monitor.doubtsAbout(read).containsValue(TailDoubt.TRUNCATED));
    int noted = regrown.monitor.marksAt(read)[0];
    assertThat(noted).isNotEqualTo(read.marks()[0]);
    TestTopic mended = open(broker.address(), intact.name);
    mended.seek(0, 2);
    mended.reader.expect(0, noted);
    mended.readTo(0, 3);
    assertThat(mended.numbers()).containsExactly(3);

    // It has read two records of a leader that the log never had, and the log's own two end there.
    TestTopic diverged = open(broker.address(), intact.name);
    diverged.seek(0, 2);
    diverged.reader.expect(0, intact.reader.mark(0) - 1);
    assertThat(diverged.readUntilFailure()).contains("truncated");

    TestTopic replay = open(broker.address(), regrown.name);
    replay.reader.expectBefore(new Places(new long[] {2}, new int[] {regrown.reader.mark(0)}));
    replay.seek(0, 0);
    assertThat(replay.readUntilFailure()).contains("truncated to offset 1");
  }

  private TestTopic create(String name, int partitions, Map<String, String> settings) {
    broker.createTopic(name, partitions, settings);
    TestTopic topic = open(broker.address(), name);
    topic.awaitFound(_ -> true);
    return topic;
  }

  private TestTopic open(String address, String name) {
    topics.add(new TestTopic(address, name));
    return topics.getLast();
  }

  private static Path segmentOf(TestTopic topic) {
    return broker.logDir().resolve(topic.name + "-0").resolve("0".repeat(20) + ".log");
  }

  private static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }
}
