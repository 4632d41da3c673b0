package io.tidemark.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget.SliceWriter;
import io.tidemark.connectors.TestTopic;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.TcpProxy;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a slice's writer makes of real brokers that crash, lose records or are cut off. */
@Tag("slow")
class KafkaSliceWriterTest extends SliceWriterFixture {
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
  void aSinkThatComesBackFindsASuccessorThatHadAnotherProgressTopic() {
    KafkaSink sink = newSink("succeeded");
    String successor = "tidemark-b" + Sink.progressTag("another") + sink.identitySuffix + "-0";
    send(sink, "tidemark-revived-0", 1, "own");
    send(sink(kafka.address(), sink.topic, "another"), successor, 1, "later");

    assertThat(opened(sink, "tidemark-revived-0").foundPositions())
        .containsEntry(successor, "later");
    assertThat(doubtAboutEnd(sink, "tidemark-revived-0")).contains("at offset 2 in partition 0");
  }

  /** The other writer shares the topic, or succeeded this sink in commits that were lost. */
  @Test
  void aSinkThatTheBrokersHaveForgottenStopsBehindAnotherWriterUnlessItsTopicIsShared()
      throws Exception {
    KafkaSink sink = newSink("forgotten");
    sendAndBeForgotten(sink, "tidemark-forgotten-0");
    send(sink(kafka.address(), sink.topic, "another"), "tidemark-unlisted-0", 1, "later");

    // Neither a second try nor a slice that has sent nothing gets past.
    for (String slice :
        List.of("tidemark-forgotten-0", "tidemark-forgotten-0", "tidemark-forgotten-1")) {
      assertThatThrownBy(() -> positionOf(sink, slice))
          .hasMessageContaining("another writer's record follows its own, at offset 2")
          .hasMessageEndingWith(
              "ALTER SINK <name> SET (shared_topic = true); ALTER SINK <name> RESUME");
    }
    assertThat(positionOf(sharing(sink), "tidemark-forgotten-0")).contains("own");
  }

  @Test
  void butGoesOnIfNothingFollowsItsRecords() throws Exception {
    KafkaSink sink = newSink("idle");
    sendAndBeForgotten(sink, "tidemark-idle-0");

    assertThat(positionOf(sink, "tidemark-idle-0")).contains("own");
  }

  @Test
  void aSinkStopsBehindOneWhoseProgressTopicItCannotReadUnlessItsTopicIsShared() {
    KafkaSink sink = newSink("neighboured");
    String successor = "tidemark-b" + Sink.progressTag("unseen") + sink.identitySuffix + "-0";
    send(sink, "tidemark-neighboured-0", 1, "own");
    send(sink(kafka.address(), sink.topic, "another"), successor, 1, "later");

    assertThatThrownBy(() -> positionOf(sink, "tidemark-neighboured-0"))
        .hasMessageContainingAll("another writer's record follows its own", "shared_topic");
    assertThat(positionOf(sharing(sink), "tidemark-neighboured-0")).contains("own");
  }

  /** The brokers would still know a successor, so the other writer is none. */
  @Test
  void aSinkThatTheBrokersKnowGoesOnBehindAnotherProgramsRecords() throws Exception {
    KafkaSink sink = newSink("mixed");
    send(sink, "tidemark-mixed-0", 1, "own");
    try (var other = inTransaction(kafka, "program")) {
      other.send(new ProducerRecord<>(sink.topic, new byte[1])).get();
      other.commitTransaction();
    }

    assertThat(positionOf(sink, "tidemark-mixed-0")).contains("own");
  }

  private KafkaSink sharing(KafkaSink sink) {
    return sink(kafka.address(), sink.topic, PROGRESS, Map.of("shared_topic", "true"));
  }

  /** Leaves a record and a position of a slice whose transactional id the brokers do not know. */
  private static void sendAndBeForgotten(KafkaSink sink, String slice) throws Exception {
    String writer = "tidemark-for" + sink.topic + "-0";
    send(sink, writer, 1, "own");
    // This waits for the marker.
    opened(sink, writer);
    try (SinkBrokers brokers = new SinkBrokers(sink);
        var producer = inTransaction(kafka, "copier")) {
      ProgressTopic progress = new ProgressTopic(sink, brokers);
      String topicId = brokers.describeTarget().topicId().toString();
      String text = progress.readAll(topicId, progress.claimedEnd()).progress().get(writer).text();
      producer.send(ProgressTopic.record(sink, slice, text)).get();
      producer.commitTransaction();
    }
  }

  @Test
  void onlyMarkersAbortedRecordsAndItsOwnOpenTransactionMayFollowASinksLastRecord()
      throws Exception {
    KafkaSink sink = newSink("followed");
    String[] slices = {"tidemark-followed-0", "tidemark-followed-1"};
    var record = new ProducerRecord<byte[], byte[]>(sink.topic, new byte[1]);
    assertThat(doubtAboutEnd(sink, slices)).isEmpty();
    send(sink, slices[1], 1, "first");
    send(sink, slices[0], 1, "last");
    try (var own = inTransaction(kafka, slices[1]);
        var other = inTransaction(kafka, "other")) {
      own.send(record).get();
      assertThat(doubtAboutEnd(sink, slices)).isEmpty();

      other.send(record).get();
      assertThat(doubtAboutEnd(sink, slices)).contains("another writer's record");
      other.abortTransaction();
      TestTopic.await(() -> doubtAboutEnd(sink, slices).isEmpty());
    }
    try (var plain =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      plain.send(record).get();
    }
    assertThat(doubtAboutEnd(sink, slices)).contains("another writer's record");
  }

  @Test
  void retentionMayTakeASinksLastRecordAndItsMarkerButNoMore() {
    KafkaSink sink = newSink("trimmed");
    send(sink, "tidemark-trimmed-0", 1, "own");
    // This waits for the marker.
    opened(sink, "tidemark-trimmed-0");
    kafka.expire(sink.topic, 2);
    assertThat(doubtAboutEnd(sink, "tidemark-trimmed-0")).isEmpty();

    send(sink, "tidemark-later-0", 1, "later");
    kafka.expire(sink.topic, 3);
    assertThat(doubtAboutEnd(sink, "tidemark-trimmed-0")).contains("nothing shows", "is gone");
  }

  @Test
  void whatATopicHadBeforeASinkWithoutASnapshotBeganDoesNotFollowIt() {
    KafkaSink old = newSink("inherited");
    KafkaSink heir = sink(kafka.address(), old.topic, PROGRESS, Map.of("snapshot", "false"));
    String[] slices = {"tidemark-heir-0", "tidemark-heir-1"};
    send(old, "tidemark-testator-0", 1, "old");
    opened(heir, slices[0]);
    assertThat(doubtAboutEnd(heir, slices)).isEmpty();

    send(old, "tidemark-usurper-0", 1, "later");
    opened(heir, slices[0]);
    assertThat(doubtAboutEnd(heir, slices)).contains("another writer's record");
  }

  private static String doubtAboutEnd(KafkaSink sink, String... slices) {
    return settled(() -> sink.doubtAboutEnd(List.of(slices))).orElse("");
  }

  @Test
  void troubleWithTheProgressTopicNamesThatTopic() {
    KafkaSink sink = newSink("fine");
    kafka.createTopic("expiring", 1);

    assertThatThrownBy(() -> send(sink, "tidemark-long-0", 1, "x".repeat(2 << 20)))
        .hasMessageContaining("too large for topic progress");
    assertThatThrownBy(() -> settled(() -> sink(kafka.address(), "fine", "expiring").survey()))
        .hasMessageContaining("progress topic expiring would delete the sink's position");
  }

  /** The producer has one exception for a single refused record, and another for several. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recordsFromAClockThatIsAheadAreTriedAgain(int records) {
    KafkaSink sink = newSink("ahead-" + records);
    long ahead = Instant.now().plus(Duration.ofHours(2)).toEpochMilli();

    assertThat(refusalOf(sink, records, ahead, "out of range").kind())
        .isEqualTo(SinkFailure.Kind.PASSING);
  }

  @Test
  void recordsThatAreRefusedForWhatTheyHoldStopTheSink() {
    kafka.createTopic("keyed", 1, Map.of("cleanup.policy", "compact"));
    KafkaSink sink = sink(kafka.address(), "keyed", PROGRESS);

    assertThat(refusalOf(sink, 3, Instant.now().toEpochMilli(), "without key").kind())
        .isEqualTo(SinkFailure.Kind.LASTING);
  }

  /** Sends a batch without keys until it fails for a reason, since a busy broker has others. */
  private static SinkFailure refusalOf(KafkaSink sink, int records, long millis, String reason) {
    AtomicReference<SinkFailure> failure = new AtomicReference<>();
    TestTopic.await(() -> {
      var sent = sink.run(() -> sendBatch(sink, records, millis), Runnable::run);
      failure.set(SinkFailure.of(catchThrowable(sent::join)));
      return failure.get().getMessage().contains(reason);
    });
    return failure.get();
  }

  private static Map<Integer, Long> sendBatch(KafkaSink sink, int records, long millis)
      throws Exception {
    Map<String, Object> settings = sink.producerSettings("tidemark-" + sink.topic + "-0", 1 << 20);
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      try (var transaction = new KafkaTransaction(sink, producer, 1, 1 << 20)) {
        for (int i = 0; i < records; i++) {
          transaction.add(new ProducerRecord<>(sink.topic, 0, millis, null, new byte[1]));
        }
        return transaction.flush();
      }
    }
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

  @Test
  void aProgressTopicIsNoWeakerThanTheTopicsOfLaterSinks() throws Exception {
    try (KafkaBroker first = KafkaBroker.start(dir.resolve("replicated"));
        var _ = first.startSecond(dir.resolve("replica"), Map.of());
        Admin admin = first.admin()) {
      awaitBrokers(first, 2);
      first.createTopic("trial", 1);
      first.createTopic("thin", 1, Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(new NewTopic("out", 1, (short) 2))).all().get();
      var _ = opened(sink(first.address(), "trial", PROGRESS), "tidemark-trial-0");

      assertThat(settled(sink(first.address(), "out", PROGRESS)::survey).weakness()).isNull();
      KafkaSink exposed = sink(first.address(), "out", "thin");
      assertThat(settled(exposed::survey).weakness()).contains("reassign it to 2 brokers");

      var both = Optional.of(new NewPartitionReassignment(List.of(1, 2)));
      admin.alterPartitionReassignments(Map.of(new TopicPartition("thin", 0), both)).all().get();
      TestTopic.await(() -> settled(exposed::survey).weakness() == null);
    }
  }

  @Test
  void aBrokerThatHasNothingAndCannotBeReachedHoldsUpNoNewSink() throws Exception {
    try (KafkaBroker first = KafkaBroker.start(dir.resolve("answering"))) {
      first.createTopic("out", 1);
      KafkaSink sink = sink(first.address(), "out", PROGRESS);
      send(sink, "tidemark-early-0", 1, "1");
      String listener = "PLAINTEXT://127.0.0.1:" + FreePorts.range(1);
      try (var _ =
          first.startSecond(dir.resolve("silent"), Map.of("advertised.listeners", listener))) {
        awaitBrokers(first, 2);

        send(sink, "tidemark-late-0", 1, "sent");

        assertThat(positionOf(sink, "tidemark-late-0")).contains("sent");
      }
    }
  }
}
