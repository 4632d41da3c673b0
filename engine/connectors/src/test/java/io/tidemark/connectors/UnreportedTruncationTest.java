package io.tidemark.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.kafka.BrokerFront;
import io.tidemark.plan.source.TailDoubt;
import io.tidemark.testkit.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real broker comes back from a crash, behind a front that keeps its fetches from reporting a
 * truncation. Each topic had one event before, and only the intact one still has it.
 */
@Tag("slow")
class UnreportedTruncationTest {
  private static KafkaBroker broker;
  private static BrokerFront front;
  private static TestTopic live;

  @BeforeAll
  static void loseTheFirstEvents(@TempDir Path dir) throws IOException {
    broker = KafkaBroker.start(dir);
    front = new BrokerFront(broker.address());
    front.hideTruncation();
    for (String name : List.of("intact", "level", "unnamed", "compacted", "live")) {
      broker.createTopic(
          name,
          1,
          Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
      write(name, 1);
    }
    live = new TestTopic(front.address(), "live");
    live.seek(0, 0);
    live.readTo(0, 1);
    broker.kill();
    for (String name : List.of("level", "unnamed", "compacted", "live")) {
      Files.write(broker.logDir().resolve(name + "-0/" + "0".repeat(20) + ".log"), new byte[0]);
    }
    broker.restart();
  }

  @AfterAll
  static void stop() throws IOException {
    live.close();
    front.close();
    broker.close();
  }

  @Test
  void aNewLeaderMayGoOnWhereTheOldOneEnded() {
    write("intact", 2);
    try (TestTopic topic = afterFirstEvent("intact")) {
      topic.readTo(0, 2);
      assertThat(topic.numbers()).containsExactly(2);
      assertThat(topic.reader.mark(0)).isPositive();
    }
  }

  @Test
  void aReaderThatStayedOpenStops() {
    write("live", 2, 3);
    assertThat(live.readUntilFailure()).contains("truncated to offset 0");
    assertThat(live.numbers()).containsExactly(1);
  }

  @Test
  void itIsNoticedIfTheLogHasGrownBackToTheSameEnd() {
    write("level", 2);
    assertTruncated("level");
  }

  @Test
  void itIsNoticedIfCompactionHasRemovedTheRecordAtTheLastOffsetRead() {
    try (TestTopic topic = new TestTopic(broker.address(), "compacted")) {
      var producer = topic.producer(Map.of());
      topic.write(producer, 0, 2);
      TestTopic.await(() -> {
        topic.write(producer, 0, 12);
        topic.received.rows.clear();
        topic.seek(0, 0);
        topic.readUntil(() -> !topic.received.rows.isEmpty());
        return !topic.numbers().contains(2);
      });
    }
    assertTruncated("compacted");
  }

  @Test
  void itIsNoticedIfOnlyTheRecordsShowTheNewLeader() throws IOException {
    write("unnamed", 2, 3);
    try (BrokerFront silent = new BrokerFront(broker.address())) {
      silent.hideTruncation();
      silent.hideLeaderEpochs();
      try (TestTopic topic = new TestTopic(silent.address(), "unnamed")) {
        topic.seek(0, 1);
        topic.reader.expect(0, 0);
        topic.readUntil(() -> topic.reader.failure().isPresent() || topic.reader.position(0) > 1);
        assertThat(topic.reader.failure().orElse("it reads on")).contains("truncated to offset 0");
      }
    }
  }

  @Test
  void aReplayNoticesThatTheSourcesLastEventWasOfALaterLeader() {
    try (TestTopic replay = new TestTopic(front.address(), "intact")) {
      replay.reader.expectBefore(new SourceMonitor.Places(new long[] {1}, new int[] {1}));
      replay.seek(0, 0);
      replay.readUntil(() -> replay.reader.failure().isPresent() || replay.reader.position(0) > 0);
      assertThat(replay.reader.failure().orElse("it reads on")).contains("truncated");
    }
  }

  @Test
  void aMonitorNoticesWithoutAReader() {
    assertThat(doubtAfterFirstEvent("intact", 0)).isNull();
    assertThat(doubtAfterFirstEvent("intact", 1)).isEqualTo(TailDoubt.TRUNCATED);
    assertThat(doubtAfterFirstEvent("level", 0)).isEqualTo(TailDoubt.TRUNCATED);
  }

  private static TailDoubt doubtAfterFirstEvent(String name, int mark) {
    var read = new SourceMonitor.Places(new long[] {1}, new int[] {mark});
    try (TestTopic topic = new TestTopic(front.address(), name)) {
      topic.awaitFound(_ -> true);
      TestTopic.await(() -> topic.monitor.doubtsAbout(read).get(0) != TailDoubt.UNCHECKED);
      return topic.monitor.doubtsAbout(read).get(0);
    }
  }

  private static void assertTruncated(String name) {
    try (TestTopic topic = afterFirstEvent(name)) {
      topic.readUntil(() ->
          topic.reader.failure().isPresent()
              || (topic.reader.eventsLeft() != SourceReader.UNKNOWN
                  && topic.reader.obstacle().isEmpty()));
      assertThat(topic.reader.failure().orElse("it reads on")).contains("truncated to offset 0");
    }
  }

  private static TestTopic afterFirstEvent(String name) {
    TestTopic topic = new TestTopic(front.address(), name);
    topic.seek(0, 1);
    topic.reader.expect(0, 0);
    return topic;
  }

  private static void write(String name, int... numbers) {
    try (TestTopic topic = new TestTopic(broker.address(), name)) {
      topic.write(0, numbers);
    }
  }
}
