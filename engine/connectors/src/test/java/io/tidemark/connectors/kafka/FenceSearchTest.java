package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads {@link ScriptedLog}s as Redpanda would serve them. A bar marks the last stable offset. */
class FenceSearchTest implements SourceReader.Sink {
  private static final String STOPS = "may have removed events that views count";

  private List<SourceGaps.Gap> waived = List.of();
  private long events;
  private long position;
  private int mark;

  /** Whether a new reader takes over after each event. */
  private boolean restarts;

  @ParameterizedTest
  @CsvSource({
    "..aA.aA.aA.aA, 2, 0",
    "...abA.aB.bA.aBA, 3, 0",
    ".aa.aA, 2, 2",
    ".aa.A.aA, 2, 2",
    "..aA.aA|.a, 9, 0"
  })
  void aLossStopsTheReaderBeforeItPassesIt(String log, int batchesPerFetch, int before)
      throws IOException {
    assertThat(read(log, batchesPerFetch)).contains(STOPS);
    assertThat(events).isLessThanOrEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"..aA.aA.aAbB, 4", "..aAB, 1", "..aA|.cbB, 1", "..aA|.bB., 1", "aA.aA, 2"})
  void fencesPassWhereverTheirTransactionsFollow(String log, int count) throws IOException {
    assertThat(read(log, 1)).isEmpty();
    assertThat(events).isEqualTo(count);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "7, false", "50, false", "7, true"})
  void soDoThoseOfManyProducersAtOnce(int batchesPerFetch, boolean restarting) throws IOException {
    restarts = restarting;
    Random random = new Random(batchesPerFetch);
    StringBuilder log = new StringBuilder();
    BitSet open = new BitSet();
    while (log.length() < 150) {
      int producer = random.nextInt(12);
      boolean ends = open.get(producer) && random.nextBoolean();
      log.append(open.get(producer) ? (char) ((ends ? 'A' : 'a') + producer) : '.');
      open.set(producer, !ends);
    }
    open.stream().forEach(producer -> log.append((char) ('A' + producer)));

    assertThat(read(log.toString(), batchesPerFetch)).isEmpty();
    assertThat(events).isEqualTo(log.chars().filter(Character::isLowerCase).count());
    assertThat(read(log.insert(75, '.').toString(), batchesPerFetch)).contains(STOPS);
  }

  @ParameterizedTest
  @CsvSource({".a.b.AB, 9", ".a.b.aAB, 1", ".a.b.AB.aA, 2"})
  void aTransactionThatBeganBeforeTheReaderStandsForNoLoss(String log, int batchesPerFetch)
      throws IOException {
    assertThat(read(".a|.b.A", batchesPerFetch)).isEmpty();
    assertThat(readOn(log, batchesPerFetch)).contains(STOPS);

    waived = List.of(new SourceGaps.Gap(0, position, log.length()));
    restarts = true;
    assertThat(readOn(log + ".aA.bB", batchesPerFetch)).isEmpty();
  }

  @Test
  void aLossThatAnOpenTransactionHidesIsFoundOnceThatHasEnded() throws IOException {
    assertThat(read("..aA|.b.cC", 9)).isEmpty();
    assertThat(readOn("..aA.b.cCB", 9)).contains(STOPS);
  }

  @Test
  void fencesAfterAWaivedLossPassInTheSameFetch() throws IOException {
    waived = List.of(new SourceGaps.Gap(0, 0, 4));
    assertThat(read("..aA.aA.aA", 9)).isEmpty();
    assertThat(events).isEqualTo(3);
  }

  /** Returns why the reader stopped, or nothing if it came to the last stable offset. */
  private String read(String log, int batchesPerFetch) throws IOException {
    position = 0;
    mark = SourceReader.NO_MARK;
    return readOn(log, batchesPerFetch);
  }

  /** Does the same with a new reader, which has only the last one's position and mark. */
  private String readOn(String log, int batchesPerFetch) throws IOException {
    int stableEnd = (log + "|").indexOf('|');
    try (var surroundings = new RealSurroundings();
        var broker = new LoopbackBroker(surroundings.clock(), _ -> new byte[0]);
        var front = new BrokerFront(broker.address())) {
      KafkaSource source = UnusualBrokersTest.source(front, "");
      String identity = ScriptedLog.identityOf(source, surroundings);
      front.change = new ScriptedLog(log.replace("|", ""), stableEnd, batchesPerFetch)::serve;
      String failure = "";
      while (failure.isEmpty() && position < stableEnd) {
        try (SourceReader reader = source.reader(surroundings, new WantedColumns(new BitSet()))) {
          reader.needs(NeededRecords.events(true, 0, waived));
          reader.seek(identity, 0, position);
          reader.expect(0, mark);
          TestTopic.await(() -> {
            int count = reader.poll(restarts ? 1 : 1000, SourceReader.UNLIMITED, this);
            events += count;
            return reader.failure().isPresent()
                || reader.position(0) >= stableEnd
                || (restarts && count > 0);
          });
          position = reader.position(0);
          mark = reader.mark(0);
          failure = reader.failure().orElse("");
        }
      }
      return failure;
    }
  }

  @Override
  public void events(Batch batch) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}
}
