package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.NeededDeletes;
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
  private final Tombstones tombstones = new Tombstones(null, clock);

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

  private boolean passesGapAfter(long pauseMillis) throws UnreadableLog {
    tombstones.needs(new NeededDeletes(clock.wallMillis(), -1, new long[0], List.of()));
    clock.advance(Duration.ofMillis(pauseMillis));
    PartitionBuffer partition = new PartitionBuffer(this, new FetchBudget(1 << 20), "log", 0, 0);
    MemoryRecords later =
        MemoryRecords.withRecords(5, Compression.NONE, new SimpleRecord(new byte[1]));
    return tombstones.allow(
        new FetchAnswers.Asked(partition, 0, 0, 0, false, -1),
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
