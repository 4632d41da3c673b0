package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.gaps.Clearance;
import io.tidemark.connectors.kafka.gaps.GapRule;
import io.tidemark.connectors.kafka.gaps.Moment;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.runtime.Clock;
import io.tidemark.types.MemoryPool;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.junit.jupiter.api.Test;

/** A reader passes gaps of compaction, while {@code delete.retention.ms} changes. */
class GapRuleTest {
  private static final long HOUR = 3_600_000;

  /** Whether somebody would answer the reader's questions, as the leader does. */
  boolean isLed;

  private final ManualClock clock = new ManualClock();
  private long skewMillis;
  private final Clock readersClock =
      new Clock() {
        @Override
        public long nanos() {
          return clock.nanos();
        }

        @Override
        public long wallMillis() {
          return clock.wallMillis() + skewMillis;
        }
      };
  private GapRule gapRule = new GapRule(null, new GapRule.Options(false), readersClock);

  @Test
  void aLeaderWithoutTheLastRecordStopsTheReaderOnlyOnceItIsKnownToGetNoProof()
      throws UnreadableLog {
    var asked =
        new FetchAnswers.Asked(
            new PartitionBuffer(new FetchBudget(new MemoryPool(2 << 20)), "log", 0, 7),
            7,
            0,
            null,
            false,
            -1);
    NeededRecords events = NeededRecords.events(true, 0, List.of()).clearing(List.of());

    gapRule.needs(events.provenBy(new TreeMap<>(Map.of(0, new LeaderProof(7, 1, false, false)))));
    assertThat(gapRule.followsLastRecord(asked, 1, 0)).isTrue();
    assertThat(gapRule.followsLastRecord(asked, 2, 0)).isFalse();

    gapRule.needs(events.provenBy(new TreeMap<>(Map.of(0, new LeaderProof(7, 1, false, true)))));
    assertThatThrownBy(() -> gapRule.followsLastRecord(asked, 2, 0))
        .hasMessageContaining("while nobody watched");
  }

  @Test
  void onlyAnAnswerFromAfterAGapWasSeenStopsTheReader() throws UnreadableLog {
    assertThat(passesGapAfter(0)).isFalse();
    answer(10_000);
    assertThat(passesGapAfter(6000)).isTrue();
    answer(10_000);

    assertThat(passesGapAfter(15_000)).isFalse();
    answer(20_000);
    assertThat(passesGapAfter(15_000)).isTrue();

    assertThat(passesGapAfter(30_000)).isFalse();
    answer(20_000);
    assertThatThrownBy(() -> passesGapAfter(30_000)).hasMessageContaining("of 20000");
  }

  @Test
  void aReaderWhoseClockIsBehindStopsAllTheSame() {
    skewMillis = -3_600_000;
    clock.advance(Duration.ofSeconds(20));
    needsSince(0, -1);
    answer(10_000);

    assertThatThrownBy(() -> passesGap(null)).hasMessageContaining("of 10000");
  }

  @Test
  void soDoesOneWhoseClockWasSetBackSinceItSawTheLogsEnd() {
    Moment caughtUp = Moment.now(readersClock);
    clock.advance(Duration.ofSeconds(20));
    skewMillis = -15_000;
    needsSince(0, -1);
    answer(10_000);

    assertThatThrownBy(() -> passesGap(caughtUp)).hasMessageContaining("of 10000");
  }

  @Test
  void aClockThatIsAheadNeitherHidesALoweredSettingNorStopsAReaderThatKeepsUp()
      throws UnreadableLog {
    skewMillis = 3_600_000;
    Moment early = Moment.now(readersClock);
    clock.advance(Duration.ofSeconds(20));
    needsSince(0, 15_000);
    answer(60_000);

    assertThat(passesGap(Moment.now(readersClock))).isTrue();
    assertThatThrownBy(() -> passesGap(early)).hasMessageContaining("raised");
  }

  @Test
  void aGapWaitsForHalfTheTimeThatItsDeletesHaveLeft() throws UnreadableLog {
    clock.advance(Duration.ofSeconds(20));
    needsSince(clock.wallMillis() - 4000, -1);
    answer(10_000);

    var question = new GapReport.Question(clock.nanos(), 0, 0);
    assertThat(verdict(null, null))
        .isEqualTo(isLed ? new Clearance.Request(question, 3000, 0) : GapRule.Plain.PASS);
  }

  @Test
  void onlyTheAnswerToItsQuestionMakesALaterGapCountFromTheSurvey() throws UnreadableLog {
    clock.advance(Duration.ofSeconds(20));
    needsSince(0, -1);
    answer(10_000);
    var question = new GapReport.Question(clock.nanos(), 0, 0);
    var clearance =
        new Clearance(new Clearance.Request(question, HOUR, 0), 1, 0, Moment.now(readersClock));

    assertThat(clearance.endWait(List.of(new GapReport.Question(-1, 0, 0)), clock.nanos()))
        .isFalse();
    assertThatThrownBy(() -> verdict(null, clearance)).hasMessageContaining("of 10000");

    assertThat(clearance.endWait(List.of(question), clock.nanos())).isTrue();
    assertThat(verdict(null, clearance)).isNotEqualTo(GapRule.Plain.FETCH_AGAIN);
  }

  @Test
  void aTopicThatKeepsDeletesForEverLosesNone() throws UnreadableLog {
    answer(-1);
    assertThat(passesGapAfter(Duration.ofDays(400).toMillis())).isTrue();
  }

  @Test
  void aGapInATopicThatWasNeverCompactedMayHaveHeldAnyRecord() {
    clock.advance(Duration.ofSeconds(20));
    needsSince(clock.wallMillis(), 0);
    answer("delete", 60_000);
    assertThatThrownBy(() -> passesGap(null)).hasMessageContaining("never seen compacted");
  }

  @Test
  void soMayOneInATopicThatWasFirstCompactedWhileNobodyWatched() throws UnreadableLog {
    clock.advance(Duration.ofSeconds(20));
    long now = clock.wallMillis();
    NeededRecords needs = new NeededRecords(now, now - 10_000, 0, new long[0], List.of());
    answer(60_000);

    needs(needs.unwatchedUntil(now - 15_000));
    assertThat(passesGap(null)).isTrue();
    needs(needs.unwatchedUntil(now));
    assertThatThrownBy(() -> passesGap(null)).hasMessageContaining("nobody could watch");
  }

  @Test
  void aSourceThatOnlyAppendsPassesOnlyTheGapsThatWereWaived() throws UnreadableLog {
    needs(NeededRecords.events(true, 1, List.of(new SourceGaps.Gap(0, 0, 5))));
    assertThat(verdict(null, null)).isEqualTo(GapRule.Plain.PASS);

    needs(NeededRecords.events(true, 1, List.of(new SourceGaps.Gap(0, 0, 4))));
    assertThatThrownBy(() -> passesGap(null)).hasMessageContaining("events that views count");
  }

  @Test
  void anOptionSkipsMissingOffsetsUnlessTheTopicWasCompacted() throws UnreadableLog {
    answer("delete", 0);
    assertThat(hasGap(event(1, 7))).isTrue();

    gapRule = new GapRule(null, new GapRule.Options(true), readersClock);
    assertThat(gapRule.withoutSkippedGaps(0, fetched(event(1, 7)))).isNull();
    answer("delete", 0);
    assertThat(hasGap(event(2, 7), event(100, 8))).isFalse();

    answer("compact", 0);
    assertThat(hasGap(event(1, 7))).isTrue();
    answer("delete", 0);
    needs(NeededRecords.events(true, 1, List.of()));
    assertThat(hasGap(event(1, 7))).isTrue();
  }

  @Test
  void theRecordsOfAnAbortedBatchAreNoLoss() throws UnreadableLog {
    ByteBuffer bytes = ByteBuffer.allocate(100);
    DefaultRecordBatch.writeEmptyHeader(
        bytes, (byte) 2, 7, (short) 0, 0, 0, 4, 0, TimestampType.CREATE_TIME, 0, true, false);
    PartitionData data =
        new PartitionData().setRecords(MemoryRecords.readableRecords(bytes.flip()));
    assertThat(FetchedBatches.of(data, 0).hasGapFrom(0)).isTrue();

    data.setAbortedTransactions(List.of(new AbortedTransaction().setProducerId(7)));
    assertThat(FetchedBatches.of(data, 0).hasGapFrom(0)).isFalse();
  }

  private boolean hasGap(MemoryRecords... batches) throws UnreadableLog {
    return gapRule.withoutSkippedGaps(0, fetched(batches)).hasGapFrom(0);
  }

  private static FetchedBatches fetched(MemoryRecords... batches) throws UnreadableLog {
    ByteBuffer bytes = ByteBuffer.allocate(1000);
    List.of(batches).forEach(batch -> bytes.put(batch.buffer()));
    return FetchedBatches.of(
        new PartitionData().setRecords(MemoryRecords.readableRecords(bytes.flip())), 0);
  }

  private static MemoryRecords event(long offset, long producer) {
    return MemoryRecords.withTransactionalRecords(
        offset, Compression.NONE, producer, (short) 0, 0, 0, new SimpleRecord(new byte[1]));
  }

  private void needsSince(long millis, long goneBeforeMillis) {
    needs(new NeededRecords(clock.wallMillis(), millis, goneBeforeMillis, new long[0], List.of()));
  }

  private boolean passesGapAfter(long pauseMillis) throws UnreadableLog {
    needsSince(clock.wallMillis(), -1);
    clock.advance(Duration.ofMillis(pauseMillis));
    return passesGap(null);
  }

  private void needs(NeededRecords needs) {
    gapRule.needs(isLed ? needs.clearing(List.of()) : needs);
  }

  /** Returns whether the settings excuse a gap. With a leader, it must then wait to be cleared. */
  private boolean passesGap(Moment caughtUp) throws UnreadableLog {
    GapRule.Verdict verdict = verdict(caughtUp, null);
    if (verdict == GapRule.Plain.FETCH_AGAIN) {
      return false;
    }
    assertThat(verdict instanceof Clearance.Request).isEqualTo(isLed);
    return true;
  }

  private GapRule.Verdict verdict(Moment caughtUp, Clearance clearance) throws UnreadableLog {
    PartitionBuffer partition =
        new PartitionBuffer(new FetchBudget(new MemoryPool(2 << 20)), "log", 0, 0);
    MemoryRecords later =
        MemoryRecords.withRecords(5, Compression.NONE, new SimpleRecord(new byte[1]));
    return gapRule.judge(
        new FetchAnswers.Asked(partition, 0, 0, caughtUp, false, -1),
        FetchedBatches.of(new PartitionData().setRecords(later), 0),
        clearance);
  }

  private void answer(long retentionMillis) {
    answer("compact", retentionMillis);
  }

  private void answer(String policy, long retentionMillis) {
    var result = ScriptedLog.settings(policy, retentionMillis);
    DescribeConfigsResponse body =
        new DescribeConfigsResponse(new DescribeConfigsResponseData().setResults(List.of(result)));
    gapRule.asked().accept(new ClientResponse(null, null, "1", 0, 0, false, null, null, body));
  }
}
