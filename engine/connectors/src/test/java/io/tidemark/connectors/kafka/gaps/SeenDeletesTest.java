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
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a log with very many deletes, and answers the reader's questions as the leader would. */
class SeenDeletesTest implements SourceReader.Sink {
  private static final String LOG = ".-".repeat(40_000);

  /** Those of a first read, while no time excuses a gap. */
  private NeededRecords needs = new NeededRecords(2, 1, 2, new long[1], List.of());

  private boolean isLed = true;
  private final Set<GapReport.Question> asked = new HashSet<>();
  private boolean passedOnTrust;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theReadGoesOnWhileAllDeletesAreThere(boolean hasLeader) throws IOException {
    isLed = hasLeader;
    assertThat(readWhileItBecomes(LOG)).isEqualTo(LOG.length());
    assertThat(asked).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {32_767, 32_769, 50_001, 79_997})
  void itStopsBeforeOneThatHasExpiredSinceTheSurvey(int offset) throws IOException {
    assertThat(readWhileItBecomes(without(offset))).isBetween(1L, (long) offset);
    isLed = false;
    assertThat(readWhileItBecomes(without(offset))).isBetween(1L, (long) offset);
    assertThat(asked).isEmpty();
  }

  @Test
  void oneAnswerClearsAllPartsOfALaterRead() throws IOException {
    trailALittle();
    assertThat(readWhileItBecomes(LOG)).isEqualTo(LOG.length());
    assertThat(asked).hasSize(1);
    assertThat(passedOnTrust).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {32_767, 32_769, 79_997})
  void butNotADeleteThatHasExpiredSinceItsSurvey(int offset) throws IOException {
    trailALittle();
    assertThat(readWhileItBecomes(without(offset))).isEqualTo(LOG.length());
    assertThat(passedOnTrust).isTrue();
  }

  private void trailALittle() {
    long now = System.currentTimeMillis();
    needs = new NeededRecords(now, now - 1, 1, new long[0], List.of());
  }

  private static String without(int offset) {
    return LOG.substring(0, offset) + "." + LOG.substring(offset + 1);
  }

  /** Changes the log once the survey has come to its end, and returns how far reading comes. */
  private long readWhileItBecomes(String cleaned) throws IOException {
    try (var surroundings = new RealSurroundings();
        var broker = new LoopbackBroker(surroundings.clock(), _ -> new byte[0]);
        var front = new BrokerFront(broker.address())) {
      KafkaSource source = UnusualBrokersTest.source(front, " on_error=reject");
      String identity = ScriptedLog.identityOf(source, surroundings);
      AtomicBoolean surveyed = new AtomicBoolean();
      front.change =
          (request, answer) -> {
            var log = new ScriptedLog(surveyed.get() ? cleaned : LOG, LOG.length(), 5000);
            if (needs.beginsAt(0, 0)) {
              log.serve(request, answer);
            } else {
              log.serveCompacted(request, answer, 3_600_000);
            }
            if (request instanceof FetchRequestData fetch
                && ScriptedLog.offsetOf(fetch) >= 70_000) {
              surveyed.set(true);
            }
          };
      try (TopicReader reader = source.reader(surroundings, new WantedColumns(new BitSet()))) {
        answer(reader);
        if (needs.beginsAt(0, 0)) {
          reader.watch(LogHoles.NONE, new long[1]);
        }
        reader.seek(identity, 0, 0);
        TestTopic.await(() -> {
          var _ = reader.poll(5000, this);
          if (asked.addAll(reader.gaps().questions())) {
            answer(reader);
          }
          return reader.failureKind() == SourceFailure.Kind.RECORDS_GONE
              || reader.position(0) == LOG.length();
        });
        passedOnTrust = reader.gaps().passedOnTrust();
        return reader.position(0);
      }
    }
  }

  private void answer(TopicReader reader) {
    reader.needs(isLed ? needs.clearing(List.copyOf(asked)) : needs);
  }

  @Override
  public void events(Batch batch) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}
}
