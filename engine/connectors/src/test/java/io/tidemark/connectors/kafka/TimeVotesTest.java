package io.tidemark.connectors.kafka;

import static io.tidemark.connectors.SourceReader.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.gaps.Clearance;
import io.tidemark.connectors.kafka.gaps.Moment;
import io.tidemark.connectors.records.ErrorPolicy;
import io.tidemark.connectors.records.RecordDecoder;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.source.GapReport;
import io.tidemark.types.Batch;
import io.tidemark.types.MemoryPool;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a partition tells of its backlog, while some records have false times. */
class TimeVotesTest {
  private static final int BATCH = 20;
  private static final int END = 100 * BATCH;
  private static final int FEW_EPOCHS = 3 * BATCH;
  private static final long HOUR = 3_600_000;

  enum Strays {
    NONE(_ -> false),
    IN_EACH_BATCH(offset -> offset % BATCH == BATCH / 2),
    LAST_OF_EACH_BATCH(offset -> offset % BATCH == BATCH - 1),
    FIRST_OF_EACH_BATCH(offset -> offset % BATCH == 0),
    FIRST_OF_SOME_BATCHES(offset -> offset % (4 * BATCH) == 3 * BATCH),
    WHOLE_BATCHES(offset -> offset / BATCH % 4 == 3);

    @SuppressWarnings("ImmutableEnumChecker") // These keep no state.
    final LongPredicate includes;

    Strays(LongPredicate includes) {
      this.includes = includes;
    }
  }

  private final FetchBudget budget = new FetchBudget(new MemoryPool(64 << 20));

  @ParameterizedTest
  @EnumSource
  void timesThatAreAheadLetNoOtherSourceLeaveItBehind(Strays strays) throws UnreadableLog {
    for (int fetched : new int[] {1, 2, 3, 8, 40}) {
      Reading reading = new Reading(10, strays, HOUR, fetched);
      while (reading.position() < END - 8 * BATCH) {
        reading.read(7, UNLIMITED);
        assertThat(reading.reachMillis(FEW_EPOCHS))
            .as("at %d, with fetches of %d batches", reading.position(), fetched)
            .isLessThanOrEqualTo(reading.trueMillis(reading.position() + 2 * FEW_EPOCHS + BATCH));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void lateRecordsDoNotPullItPastTheHorizon(Strays strays) throws UnreadableLog {
    Reading reading = new Reading(1000, strays, -HOUR, 100);
    for (int due = BATCH; due < END - 8 * BATCH; due += 7) {
      reading.read(END, reading.trueMillis(due));
      assertThat(reading.position()).isBetween(due + 1L, due + 2L * BATCH);
    }
  }

  @ParameterizedTest
  @EnumSource
  void twoSparseSourcesThatWaitForEachOtherDoNotCrawl(Strays strays) throws UnreadableLog {
    readInTurns(strays, 1000);
    readInTurns(strays, -1000);
  }

  private void readInTurns(Strays strays, long hours) throws UnreadableLog {
    for (int fetched : new int[] {1, 2, 3, 8, 40}) {
      Reading one = new Reading(60_000, strays, hours * HOUR, fetched);
      Reading other = new Reading(60_000, strays, hours * HOUR, fetched);
      int epochs = 0;
      for (; Math.min(one.position(), other.position()) < END && epochs < END; epochs++) {
        long ofOne = one.reachMillis(FEW_EPOCHS);
        one.read(END, other.reachMillis(FEW_EPOCHS));
        other.read(END, ofOne);
      }
      assertThat(epochs)
          .as("%d hours off, with fetches of %d batches", hours, fetched)
          .isLessThanOrEqualTo((fetched < 8 ? 4 : 1) * END / BATCH);
    }
  }

  @ParameterizedTest
  @EnumSource
  void fetchedEventsAreCountedWhereTheyLie(Strays strays) throws UnreadableLog {
    Partitions partitions = new Partitions(budget, new ManualClock(), () -> {});
    Reading busy = new Reading(10, strays, HOUR, 100);
    Reading quiet = new Reading(HOUR, Strays.NONE, 0, 100);
    for (Reading reading : List.of(busy, quiet)) {
      int index = partitions.all().size();
      partitions.seek("log", index, 0);
      reading.fetchInto(partitions.get(index));
    }

    assertThat(partitions.millisHolding(500)).isBetween(busy.trueMillis(499), busy.trueMillis(700));
    assertThat(partitions.millisHolding(2 * END + 1)).isEqualTo(UNLIMITED);
  }

  @Test
  void aBatchThatIsAheadIsNotBelievedBeforeTheNextIsFetched() throws UnreadableLog {
    Reading reading = new Reading(10, Strays.WHOLE_BATCHES, HOUR, 4);
    reading.fetch();
    reading.readFetched(END, reading.trueMillis(END));

    assertThat(reading.position()).isEqualTo(3 * BATCH);
    assertThat(reading.partition.oldestMillis()).isLessThan(reading.trueMillis(3 * BATCH));
    assertThat(reading.partition.wantsMore(0, reading.trueMillis(END))).isTrue();
  }

  @Test
  void theLastRecordBeforeAGapDoesNotWaitForVotesFromBehindIt() throws UnreadableLog {
    Reading reading = new Reading(60_000, Strays.NONE, 0, 1);
    reading.fetch();
    reading.readFetched(END, reading.trueMillis(BATCH - 2));
    var request = new Clearance.Request(new GapReport.Question(0, 0, BATCH), HOUR, 0);
    Clearance clearance = new Clearance(request, 0, END, new Moment(0, 0));
    reading.partition.await(clearance, END);
    assertThat(clearance.note(reading.partition.survey)).isTrue();
    reading.partition.survey = null;

    assertThat(reading.partition.oldestMillis()).isEqualTo(reading.trueMillis(BATCH - 1));
  }

  /** A partition with records at an even pace, which is fetched no sooner than it has to be. */
  private final class Reading {
    final PartitionBuffer partition = new PartitionBuffer(this, budget, "log", 0, 0);
    final Slicer slicer = new Slicer(budget, NoDecoder::new, new ErrorPolicy(false, Set.of()));
    final long stepMillis;
    final LongUnaryOperator dated;
    final int batchesPerFetch;

    Reading(long stepMillis, Strays strays, long byMillis, int batchesPerFetch) {
      this.stepMillis = stepMillis;
      this.batchesPerFetch = batchesPerFetch;
      dated = offset -> trueMillis(offset) + (strays.includes.test(offset) ? byMillis : 0);
      slicer.positions.begin(new NoSink());
    }

    long trueMillis(long offset) {
      return 10_000 * HOUR + offset * stepMillis;
    }

    long position() {
      return partition.position();
    }

    /** Returns how far the leader lets other sources go. */
    long reachMillis(long events) {
      long oldest = partition.oldestMillis();
      return oldest == UNLIMITED ? oldest : Math.max(partition.millisAfter(events), oldest + 1000);
    }

    void read(int events, long horizonMillis) throws UnreadableLog {
      long end = Math.min(END, position() + events);
      do {
        if (partition.isStarved(horizonMillis) && !partition.isCaughtUp()) {
          fetch();
        }
        readFetched(end, horizonMillis);
      } while (position() < end && partition.isStarved(horizonMillis));
    }

    void readFetched(long end, long horizonMillis) throws UnreadableLog {
      while (position() < end && partition.isReady(horizonMillis)) {
        Slicer.Order order = partition.nextOrder(horizonMillis);
        slicer.cut(order, (int) (end - position()), Integer.MAX_VALUE);
        partition.pass(order, slicer);
      }
    }

    void fetch() throws UnreadableLog {
      fetchInto(partition);
    }

    void fetchInto(PartitionBuffer target) throws UnreadableLog {
      ByteBuffer bytes = ByteBuffer.allocate(batchesPerFetch * 1000);
      LongStream.iterate(target.fetchOffset(), base -> base < END, base -> base + BATCH)
          .limit(batchesPerFetch)
          .forEach(base -> bytes.put(batchAt(base).buffer()));
      var data = new PartitionData().setRecords(MemoryRecords.readableRecords(bytes.flip()));
      FetchedBatches fetched = FetchedBatches.of(data, 0);
      target.firstTimes.check(fetched.committed());
      target.append(fetched, END, END, new Moment(0, 0), false);
    }

    MemoryRecords batchAt(long base) {
      return MemoryRecords.withRecords(
          base,
          Compression.NONE,
          LongStream.range(base, base + BATCH)
              .mapToObj(offset -> new SimpleRecord(dated.applyAsLong(offset), new byte[1]))
              .toArray(SimpleRecord[]::new));
    }
  }

  private static final class NoDecoder implements RecordDecoder {
    @Override
    public void add(int partition, RecordCursor record, SourceReader.Sink sink) {}

    @Override
    public void flush(Consumer<Batch> receiver) {}
  }

  private static final class NoSink implements SourceReader.Sink {
    @Override
    public void events(Batch batch) {}

    @Override
    public void rejected(int partition, long offset, String reason, byte[] payload) {}
  }
}
