package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.TestTopic;
import io.tidemark.plan.LogHoles;
import io.tidemark.plan.NeededRecords;
import io.tidemark.plan.SourceFailure;
import io.tidemark.plan.WantedColumns;
import io.tidemark.types.Batch;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a log with very many deletes for the first time, while no time excuses a gap. */
class SeenDeletesTest implements SourceReader.Sink {
  private static final String LOG = ".-".repeat(40_000);

  private NeededRecords needs = new NeededRecords(2, 1, 2, new long[1], List.of());

  @Test
  void theReadGoesOnWhileAllDeletesAreThere() throws IOException {
    assertThat(readWhileItBecomes(LOG)).isEqualTo(LOG.length());
  }

  @Test
  void itNeedsNoComparisonOfKeysForThat() throws IOException {
    needs = needs.clearing(List.of());
    assertThat(readWhileItBecomes(LOG)).isEqualTo(LOG.length());
  }

  @ParameterizedTest
  @ValueSource(ints = {32_767, 32_769, 50_001, 79_997})
  void itStopsBeforeOneThatHasExpiredSinceTheSurvey(int offset) throws IOException {
    String cleaned = LOG.substring(0, offset) + "." + LOG.substring(offset + 1);
    assertThat(readWhileItBecomes(cleaned)).isBetween(1L, (long) offset);
  }

  /** Changes the log once the survey has come to its end, and returns how far reading comes. */
  private long readWhileItBecomes(String cleaned) throws IOException {
    try (var surroundings = new RealSurroundings();
        var broker = new LoopbackBroker(surroundings.clock(), _ -> new byte[0]);
        var front = new BrokerFront(broker.address())) {
      KafkaSource source = UnusualBrokersTest.source(front, "");
      String identity = ScriptedLog.identityOf(source, surroundings);
      AtomicBoolean surveyed = new AtomicBoolean();
      front.change =
          (request, answer) -> {
            new ScriptedLog(surveyed.get() ? cleaned : LOG, LOG.length(), 5000)
                .serve(request, answer);
            if (request instanceof FetchRequestData fetch
                && ScriptedLog.offsetOf(fetch) >= 70_000) {
              surveyed.set(true);
            }
          };
      try (SourceReader reader = source.reader(surroundings, new WantedColumns(new BitSet()))) {
        reader.needs(needs);
        reader.watch(LogHoles.NONE, new long[1]);
        reader.seek(identity, 0, 0);
        TestTopic.await(() -> {
          var _ = reader.poll(5000, SourceReader.UNLIMITED, this);
          return reader.failureKind() == SourceFailure.Kind.RECORDS_GONE
              || !reader.gaps().questions().isEmpty()
              || reader.position(0) == LOG.length();
        });
        return reader.position(0);
      }
    }
  }

  @Override
  public void events(Batch batch) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}
}
