package io.tidemark.connectors.sink;

import static io.tidemark.testkit.Waiting.eagerly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.SinkTarget.SliceWriter;
import io.tidemark.connectors.TestTopic;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.testkit.TcpProxy;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A broker that crashes can lose the marker of a transaction that has ended, or never write it. */
@Tag("slow")
class LostMarkersTest extends SliceWriterFixture {
  private static final int MARKER_BYTES = 78;

  @Test
  void anIdleWriterHasTheMarkerOfItsCommitWrittenAgain() throws Exception {
    KafkaSink sink = newSink("idle");
    SliceWriter writer = send(sink, "tidemark-idle-0", 3, "sent");

    crashAndLoseLastMarker(sink, "idle");
    TestTopic.await(() -> writer.verify().handle((_, thrown) -> thrown != null).join());

    assertThat(positionOf(sink, "tidemark-idle-0")).contains("sent");
    assertThat(readableRecords(sink)).isEqualTo(3);
  }

  @Test
  void theNextCommitDoesNotTakeInRecordsThatWereAborted() throws Exception {
    KafkaSink sink = newSink("aborted");
    send(sink, "tidemark-aborted-0", 3, "first");
    abortOneRecord(sink, "tidemark-aborted-0");

    crashAndLoseLastMarker(sink, "aborted");
    send(sink, "tidemark-aborted-0", 2, "second");

    assertThat(readableRecords(sink)).isEqualTo(5);
  }

  @Test
  void aSliceStopsIfTheNextAbortHasTakenInRecordsThatWereCommitted() throws Exception {
    KafkaSink sink = newSink("taken");
    send(sink, "tidemark-taken-0", 3, "sent");

    crashAndLoseLastMarker(sink, "taken");
    abortOneRecord(sink, "tidemark-taken-0");

    assertThatThrownBy(() -> positionOf(sink, "tidemark-taken-0"))
        .hasMessageContaining("have lost records");
  }

  @Test
  void aSinkOpensBehindTheHangingPositionOfOneThatIsGone() throws Exception {
    kafka.createTopic("behind", 1);
    KafkaSink sink = sink(kafka.address(), "behind", "hanging");
    send(sink, "tidemark-gone-0", 1, "last");

    crashAndLoseLastMarker(sink, "hanging");

    assertThat(positionOf(sink, "tidemark-behind-0")).isEmpty();
    assertThat(positionOf(sink, "tidemark-gone-0")).contains("last");
  }

  @Test
  void recordsThatRetentionHasRemovedAreNoLoss() throws Exception {
    KafkaSink sink = newSink("expired");
    send(sink, "tidemark-expired-0", 3, "sent");
    assertThat(readableRecords(sink)).isEqualTo(3);

    kafka.expire("expired", 3);

    assertThat(positionOf(sink, "tidemark-expired-0")).contains("sent");
  }

  @Test
  void aLoginThatMayNotReadItsTopicGoesOn() throws Exception {
    KafkaSink sink = newSink("unread");
    send(sink, "tidemark-unread-0", 3, "first");
    setReadable(sink, false);

    send(sink, "tidemark-unread-0", 3, "second");

    assertThat(positionOf(sink, "tidemark-unread-0")).contains("second");
  }

  @Test
  void anAbortedPositionDoesNotCountHoweverFarBehindItsMarkerItLies() throws Exception {
    KafkaSink sink = newSink("far");
    send(sink, "tidemark-far-0", 1, "committed");
    try (SinkBrokers brokers = new SinkBrokers(sink);
        var dead = inTransaction(kafka, "tidemark-far-0");
        var busy = inTransaction(kafka, "tidemark-busy-0")) {
      String value = brokers.describeTarget().topicId() + " aborted";
      dead.send(ProgressTopic.record(sink, "tidemark-far-0", value)).get();
      for (int i = 0; i < 3000; i++) {
        var _ = busy.send(ProgressTopic.record(sink, "tidemark-busy-0", "x".repeat(1000)));
      }
      busy.commitTransaction();

      assertThat(positionOf(sink, "tidemark-far-0")).contains("committed");
    }
  }

  @Test
  void whatRelease040HasSentIsWatchedFromTheFirstOpeningOn() throws Exception {
    KafkaSink sink = newSink("old");
    sendAsRelease040(sink, "tidemark-old-0");
    abortOneRecord(sink, "tidemark-old-1");
    assertThat(positionOf(sink, "tidemark-old-0")).contains("position");
    assertThat(positionOf(sink, "tidemark-old-0")).contains("position");

    crash(sink, _ -> 0, "old");

    assertThatThrownBy(() -> positionOf(sink, "tidemark-old-0"))
        .hasMessageContaining("have lost records");
  }

  /**
   * A position of that release has no offsets. So the records that hang after its marker was lost
   * are those of its last commit, or of a later part of that epoch which was aborted.
   */
  @Test
  void aSuccessorWaitsAndSaysSoBehindASinkOfRelease040ThatIsGone() throws Exception {
    KafkaSink committed = newSink("gone-committed");
    KafkaSink aborted = newSink("gone-aborted");
    sendAsRelease040(committed, "tidemark-gone-0");
    sendAsRelease040(aborted, "tidemark-gone-1");
    abortOneRecord(aborted, "tidemark-gone-1");
    crashAndLoseLastMarker(committed, committed.topic, aborted.topic);

    List<SliceWriter> successors =
        Stream.of(committed, aborted)
            .map(sink -> send(sink, "tidemark-after-" + sink.topic + "-0", 2, "sent"))
            .toList();

    TestTopic.await(() -> {
      successors.forEach(writer -> settled(writer::verify));
      return successors.stream().allMatch(writer -> writer.holdup().isPresent());
    });
    assertThat(successors.getFirst().holdup().orElseThrow()).contains("offset 0 in partition 0");
    assertThat(successors.getLast().holdup().orElseThrow()).contains("offset 2 in partition 0");
  }

  private static void sendAsRelease040(KafkaSink sink, String slice) throws Exception {
    opened(sink, "tidemark-any-0");
    try (SinkBrokers brokers = new SinkBrokers(sink);
        var old = inTransaction(kafka, slice)) {
      old.send(new ProducerRecord<>(sink.topic, new byte[1])).get();
      String value = brokers.describeTarget().topicId() + " position";
      old.send(ProgressTopic.record(sink, slice, value)).get();
      old.commitTransaction();
    }
  }

  /** The cases share one crash, and wait side by side. */
  @Test
  void aSuccessorEndsTheTransactionsOfSinksThatAreGoneAsTheyHadEnded() throws Exception {
    KafkaSink committed = newSink("orphan");
    KafkaSink aborted = newSink("orphan-aborted");
    KafkaSink moved = newSink("orphan-moved");
    KafkaSink foreign = newSink("foreign");
    send(committed, "tidemark-orphan-3", 3, "sent");
    send(aborted, "tidemark-orphan-4", 3, "sent");
    abortOneRecord(aborted, "tidemark-orphan-4");
    String elsewhere = "tidemark-x" + Sink.progressTag("other") + moved.identitySuffix + "-1";
    send(sink(kafka.address(), moved.topic, "other"), elsewhere, 3, "sent");
    abortOneRecord(foreign, "no-sink");

    crashAndLoseLastMarker(committed, committed.topic, aborted.topic, moved.topic, foreign.topic);
    List<SliceWriter> successors =
        Stream.of(committed, aborted, moved, foreign)
            .map(sink -> send(sink, "tidemark-after-" + sink.topic + "-0", 2, "sent"))
            .toList();
    TestTopic.await(() -> {
      successors.forEach(writer -> settled(writer::verify));
      return successors.getLast().holdup().isPresent()
          && successors.subList(0, 3).stream().allMatch(writer -> writer.holdup().isEmpty());
    });

    assertThat(successors.getLast().holdup().orElseThrow())
        .contains("offset 0 in partition 0 of topic foreign", "kafka-transactions.sh");
    assertThat(Stream.of(committed, aborted, moved).map(LostMarkersTest::readableRecords))
        .containsExactly(5, 5, 5);
    assertThat(positionOf(committed, "tidemark-after-orphan-0")).contains("sent");
    assertThat(positionOf(aborted, "tidemark-after-orphan-aborted-0")).contains("sent");
  }

  /** The open transaction stands for a sink in the midst of writing the marker again. */
  @Test
  void sinksTakeTurnsToEndTheTransactionOfOneThatIsGone() throws Exception {
    kafka.createTopic("turns", 1);
    KafkaSink sink = sink(kafka.address(), "turns", "turns-progress");
    send(sink, "tidemark-turns-3", 3, "sent");
    crashAndLoseLastMarker(sink, sink.topic, sink.progressTopic);
    // Only a first slice mends, and that one does nothing more until it is asked to verify.
    send(sink, "tidemark-second-1", 2, "sent");
    SliceWriter second = opened(sink, "tidemark-second-0");

    try (SinkBrokers brokers = new SinkBrokers(sink);
        var first = inTransaction(kafka, "tidemark-first-0")) {
      ProgressTopic progress = new ProgressTopic(sink, brokers);
      // A marker that came after the turn's note would be taken for the mender's first step.
      for (String slice : List.of("tidemark-second-0", "tidemark-second-1")) {
        var _ = answer(sink, new SliceMarkers(sink, brokers, slice)::awaitEnd);
      }
      long turn = first.send(progress.emptyNote()).get().offset();
      SliceMarkers gone = new SliceMarkers(sink, brokers, "tidemark-turns-3");
      int epoch = answer(sink, gone::awaitEnd).orElseThrow().producerEpoch();
      var _ = verifyUntil(sink, second, () -> progress.claimedEnd() > turn + 1);
      // It has looked for the position, and would have fenced its owner by now.
      Thread.sleep(2000);
      assertThat(answer(sink, gone::awaitEnd).orElseThrow().producerEpoch()).isEqualTo(epoch);
      first.abortTransaction();
      var partitions = List.of(new TopicPartition(sink.topic, 0));
      var _ =
          verifyUntil(
              sink,
              second,
              () ->
                  brokers.endsOf(partitions, IsolationLevel.READ_COMMITTED).values().stream()
                      .allMatch(stable -> stable.offset() > 0));
    }

    assertThat(readableRecords(sink)).isEqualTo(5);
  }

  /** The open transaction keeps the mender waiting, and the abort is Kafka's after its death. */
  @Test
  void aSinkThatFailsWhileItWritesAnothersCommitMarkerStopsAtItsNextOpening() throws Exception {
    kafka.createTopic("midway", 1);
    KafkaSink sink = sink(kafka.address(), "midway", "midway-progress");
    send(sink, "tidemark-midway-3", 3, "sent");
    crashAndLoseLastMarker(sink, sink.topic);

    try (SinkBrokers brokers = new SinkBrokers(sink);
        var earlier = inTransaction(kafka, "tidemark-earlier-0")) {
      ProgressTopic progress = new ProgressTopic(sink, brokers);
      earlier.send(progress.emptyNote()).get();
      SliceWriter mender = opened(sink, "tidemark-mender-0");
      String topicId = answer(sink, brokers::describeTarget).topicId().toString();
      var checking =
          verifyUntil(
              sink,
              mender,
              () ->
                  !progress
                      .read(List.of("none"), topicId, progress.claimedEnd())
                      .mends()
                      .isEmpty());
      abortOneRecord(sink, "tidemark-midway-3");
      earlier.abortTransaction();
      var _ = checking.handle((_, thrown) -> thrown).join();
    }

    assertThatThrownBy(() -> positionOf(sink, "tidemark-mender-0"))
        .hasMessageContaining("another sink had committed from offset 0 on");
    assertThat(positionOf(sink, "tidemark-created-again-0")).isEmpty();
  }

  @Test
  void aConnectionThatBreaksDoesNotTurnACommitMarkerIntoAnAbort() throws Exception {
    KafkaSink sink = newSink("broken");
    send(sink, "tidemark-broken-0", 1, "sent");
    AtomicInteger ends = new AtomicInteger();
    try (SinkBrokers brokers = new SinkBrokers(sink);
        BrokerLogs logs = new BrokerLogs(sink);
        TcpProxy link = new TcpProxy(Utils.getPort(kafka.address()))) {
      link.breakAt(bytes ->
          bytes.remaining() > 6
              && bytes.getShort(Integer.BYTES) == ApiKeys.END_TXN.id
              && ends.getAndIncrement() == 0);
      SliceMarkers markers = new SliceMarkers(sink, brokers, "tidemark-broken-0");

      logs.writeMarkers(
          new Node(1, Utils.getHost(link.address()), Utils.getPort(link.address())),
          markers.fence().setCommitted(true),
          List.of(new TopicPartition(sink.topic, 0)));

      assertThat(ends).hasValueGreaterThan(1);
      assertThat(markers.awaitEnd().orElseThrow().state())
          .isEqualTo(TransactionState.COMPLETE_COMMIT);
    }
  }

  @Test
  void anotherProgramsProducerIsNotFencedForItsName() throws Exception {
    KafkaSink sink = newSink("shared");
    try (var stranger = inTransaction(kafka, "tidemark-importer-1")) {
      stranger.send(new ProducerRecord<>(sink.topic, new byte[1])).get();
      stranger.commitTransaction();
      crashAndLoseLastMarker(sink, sink.topic);
      SliceWriter writer = send(sink, "tidemark-shared-0", 2, "sent");
      TestTopic.await(() -> {
        settled(writer::verify);
        return writer.holdup().isPresent();
      });

      stranger.beginTransaction();
      stranger.send(new ProducerRecord<>(sink.topic, new byte[1])).get();
      stranger.commitTransaction();
    }

    assertThat(readableRecords(sink)).isEqualTo(4);
  }

  @Test
  void aLoginThatMayNotReadItsTopicNeitherLosesNorRepeatsRecordsInSilence() throws Exception {
    KafkaSink losing = newSink("blind-commit");
    KafkaSink repeating = newSink("blind-abort");
    setReadable(losing, false);
    setReadable(repeating, false);
    SliceWriter writer = send(losing, "tidemark-blind-0", 3, "sent");
    // It begins its next transaction, of which the crash leaves only the abort.
    var failing =
        Stream.<Changes>generate(() -> {
          throw new IllegalStateException("the broker has crashed");
        });
    assertThatThrownBy(writer.commit(failing.iterator(), "next")::join)
        .hasMessageContaining("crashed");
    send(repeating, "tidemark-blind-1", 3, "first");
    abortOneRecord(repeating, "tidemark-blind-1");

    crashAndLoseLastMarker(losing, losing.topic, repeating.topic);
    abortOneRecord(losing, "tidemark-blind-0");
    send(repeating, "tidemark-blind-1", 2, "second");

    setReadable(repeating, true);
    assertSoftly(softly -> {
      softly.assertThat(readableRecords(repeating)).isEqualTo(5);
      softly
          .assertThatThrownBy(() -> positionOf(losing, "tidemark-blind-0"))
          .hasMessageContaining("have lost records");
    });
  }

  /** Asks the brokers again after failures that may pass. */
  private static <T> T answer(KafkaSink sink, Callable<T> question) {
    return settled(() -> sink.run(question, Runnable::run));
  }

  /** Keeps a writer verifying until the brokers show something, and returns its last check. */
  private static CompletableFuture<?> verifyUntil(
      KafkaSink sink, SliceWriter writer, Callable<Boolean> isShown) {
    AtomicReference<CompletableFuture<?>> checking = new AtomicReference<>(writer.verify());
    TestTopic.await(() -> {
      if (checking.get().isDone()) {
        checking.set(writer.verify());
      }
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      return answer(sink, isShown);
    });
    return checking.get();
  }

  /** A topic that has an ACL allows only what that names. */
  private static void setReadable(KafkaSink sink, boolean isReadable) throws Exception {
    try (SinkBrokers brokers = new SinkBrokers(sink)) {
      var onlyWrite =
          new AclBinding(
              new ResourcePattern(ResourceType.TOPIC, sink.topic, PatternType.LITERAL),
              new AccessControlEntry(
                  "User:ANONYMOUS", "*", AclOperation.WRITE, AclPermissionType.ALLOW));
      if (isReadable) {
        brokers.admin.deleteAcls(List.of(onlyWrite.toFilter())).all().get();
      } else {
        brokers.admin.createAcls(List.of(onlyWrite)).all().get();
      }
      var partitions = List.of(new TopicPartition(sink.topic, 0));
      eagerly()
          .until(() ->
              SinkBrokers.unless(
                          brokers.admin.describeProducers(partitions).all(),
                          AuthorizationException.class)
                      .isPresent()
                  == isReadable);
    }
  }

  private static void abortOneRecord(KafkaSink sink, String slice) throws Exception {
    try (var producer = inTransaction(kafka, slice)) {
      producer.send(new ProducerRecord<>(sink.topic, new byte[1])).get();
      producer.abortTransaction();
    }
  }

  private static void crashAndLoseLastMarker(KafkaSink sink, String... topics) throws Exception {
    crash(sink, bytes -> bytes - MARKER_BYTES, topics);
  }

  private static void crash(KafkaSink sink, LongUnaryOperator keptBytes, String... topics)
      throws Exception {
    try (SinkBrokers brokers = new SinkBrokers(sink)) {
      var ending =
          new ListTransactionsOptions()
              .filterStates(
                  List.of(TransactionState.PREPARE_COMMIT, TransactionState.PREPARE_ABORT));
      eagerly().until(() -> brokers.admin.listTransactions(ending).all().get().isEmpty());
    }
    kafka.kill();
    for (String topic : topics) {
      Path log = kafka.logDir().resolve(topic + "-0/00000000000000000000.log");
      try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
        file.truncate(keptBytes.applyAsLong(file.size()));
      }
    }
    kafka.restart();
  }

  /** Reads a topic to its end, as a consumer of committed records. */
  private static int readableRecords(KafkaSink sink) {
    TopicPartition partition = new TopicPartition(sink.topic, 0);
    AtomicInteger count = new AtomicInteger();
    try (SinkBrokers brokers = new SinkBrokers(sink);
        var all = brokers.newConsumer(IsolationLevel.READ_UNCOMMITTED, "earliest");
        var committed = brokers.newConsumer(IsolationLevel.READ_COMMITTED, "earliest")) {
      long end = all.endOffsets(List.of(partition), Duration.ofMinutes(1)).get(partition);
      committed.assign(List.of(partition));
      TestTopic.await(() -> {
        count.addAndGet(committed.poll(Duration.ofMillis(20)).count());
        return committed.position(partition, Duration.ofMinutes(1)) >= end;
      });
    }
    return count.get();
  }
}
