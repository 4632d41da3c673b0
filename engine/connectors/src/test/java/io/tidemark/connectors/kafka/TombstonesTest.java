package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.NeededDeletes;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.junit.jupiter.api.Test;

/** A reader passes gaps of compaction, while {@code delete.retention.ms} changes. */
class TombstonesTest {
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
  private final Tombstones tombstones = new Tombstones(null, readersClock);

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

  private void needsSince(long millis, long goneBeforeMillis) {
    tombstones.needs(
        new NeededDeletes(clock.wallMillis(), millis, goneBeforeMillis, new long[0], List.of()));
  }

  private boolean passesGapAfter(long pauseMillis) throws UnreadableLog {
    needsSince(clock.wallMillis(), -1);
    clock.advance(Duration.ofMillis(pauseMillis));
    return passesGap(null);
  }

  private boolean passesGap(Moment caughtUp) throws UnreadableLog {
    PartitionBuffer partition = new PartitionBuffer(this, new FetchBudget(1 << 20), "log", 0, 0);
    MemoryRecords later =
        MemoryRecords.withRecords(5, Compression.NONE, new SimpleRecord(new byte[1]));
    return tombstones.allow(
        new FetchAnswers.Asked(partition, 0, 0, caughtUp, false, -1),
        FetchedBatches.of(new PartitionData().setRecords(later), 0));
  }

  private void answer(long retentionMillis) {
    DescribeConfigsResult result =
        new DescribeConfigsResult()
            .setConfigs(
                List.of(new DescribeConfigsResourceResult().setValue("" + retentionMillis)));
    DescribeConfigsResponse body =
        new DescribeConfigsResponse(new DescribeConfigsResponseData().setResults(List.of(result)));
    tombstones.asked().accept(new ClientResponse(null, null, "1", 0, 0, false, null, null, body));
  }
}
