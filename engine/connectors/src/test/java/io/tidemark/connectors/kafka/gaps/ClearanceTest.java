package io.tidemark.connectors.kafka.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.BrokerFront;
import io.tidemark.connectors.kafka.KafkaSource;
import io.tidemark.connectors.kafka.ScriptedLog;
import io.tidemark.connectors.kafka.UnusualBrokersTest;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An upsert source's reader meets gaps, and the test answers its questions as the leader would. */
class ClearanceTest implements SourceReader.Sink {
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final RealSurroundings surroundings = closeLater(new RealSurroundings());
  private TopicReader reader;
  private volatile String log = "--.-.-.-";
  private volatile long retentionMillis = 3_600_000;
  private long sinceMillis = System.currentTimeMillis() - 1;
  private long unwatchedMillis;

  @BeforeEach
  void open() throws IOException {
    var broker = closeLater(new LoopbackBroker(surroundings.clock(), _ -> new byte[0]));
    var front = closeLater(new BrokerFront(broker.address()));
    KafkaSource source = UnusualBrokersTest.source(front, " on_error=reject");
    String identity = ScriptedLog.identityOf(source, surroundings);
    front.change =
        (request, answer) -> {
          String now = log;
          new ScriptedLog(now, now.length(), 2).serveCompacted(request, answer, retentionMillis);
        };
    reader = closeLater(source.reader(surroundings, new WantedColumns(new BitSet())));
    reader.seek(identity, 0, 0);
    answer(List.of());
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void oneAnswerClearsAllGapsUpToTheLogsEnd() {
    answer(awaitQuestion(2));
    readToEnd();
    assertThat(reader.gaps()).isEqualTo(GapReport.NONE);
  }

  @Test
  void aPartitionThatWaitsHasAnsweredButIsNotAtItsEnd() {
    awaitQuestion(2);
    assertThat(reader.eventsLeft()).isPositive();
  }

  @Test
  void noAnswerCouldClearAGapAfterAnOutage() {
    unwatchedMillis = sinceMillis + 1;
    assertThat(failure()).contains("nobody could watch");
  }

  @Test
  void norOneWhoseDeletesMayHaveExpired() {
    retentionMillis = 0;
    assertThat(failure()).contains("delete.retention.ms of 0");
  }

  @Test
  void anOutageDuringTheWaitVoidsTheAnswer() {
    List<GapReport.Question> questions = awaitQuestion(2);
    unwatchedMillis = Long.MAX_VALUE;
    answer(questions);
    readUntil(() -> reader.failure().isPresent() || reader.position(0) > 2);
    assertThat(reader.position(0)).isEqualTo(2);
  }

  @Test
  void aDeleteThatGoesAfterTheSurveyIsNotCleared() {
    List<GapReport.Question> questions = awaitQuestion(2);
    log = "--.-...-";
    answer(questions);
    readToEnd();
    assertThat(reader.gaps().passedOnTrust()).isTrue();
  }

  @Test
  void laterGapsPassOnTrustWhichIsReportedUntilTheyAreCommitted() {
    List<GapReport.Question> questions = awaitQuestion(2);
    log = "--.-.-.-" + ".-".repeat(20);
    answer(questions);
    readToEnd();
    assertThat(reader.gaps()).isEqualTo(new GapReport(List.of(), true, false, List.of()));

    reader.watch(LogHoles.NONE, new long[] {log.length()});
    assertThat(reader.gaps()).isEqualTo(GapReport.NONE);
  }

  @Test
  void aWaitForAnExcusedGapEndsBeforeItWouldCostADelete() {
    retentionMillis = 600_000;
    // The reader would wait for a minute, and the deletes are kept for just that much longer.
    sinceMillis = System.currentTimeMillis() - retentionMillis + 60_000;
    answer(List.of());
    awaitQuestion(2);
    surroundings.skip(Duration.ofSeconds(30));
    readToEnd();
    assertThat(reader.gaps().passedOnTrust()).isTrue();
  }

  private List<GapReport.Question> awaitQuestion(long offset) {
    readUntil(() -> !reader.gaps().questions().isEmpty() || reader.position(0) > offset);
    assertThat(reader.position(0)).isEqualTo(offset);
    return reader.gaps().questions();
  }

  private String failure() {
    answer(List.of());
    readUntil(() -> reader.failure().isPresent() || !reader.gaps().questions().isEmpty());
    return reader.failure().orElse("");
  }

  private void readToEnd() {
    readUntil(() -> reader.position(0) == log.length());
  }

  private void readUntil(BooleanSupplier done) {
    TestTopic.await(() -> reader.poll(10, this) == 0 && done.getAsBoolean());
  }

  private void answer(List<GapReport.Question> questions) {
    reader.needs(
        new NeededRecords(System.currentTimeMillis(), sinceMillis, 1, new long[0], List.of())
            .unwatchedUntil(unwatchedMillis)
            .clearing(questions));
  }

  private <T extends AutoCloseable> T closeLater(T resource) {
    opened.push(resource);
    return resource;
  }

  @Override
  public void events(Batch batch) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}
}
