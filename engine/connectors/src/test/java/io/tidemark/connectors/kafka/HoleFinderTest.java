package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.LogHoles;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class HoleFinderTest {
  private final HoleFinder finder = new HoleFinder();

  /** Fetches one record at each offset, whose time is ten times that. */
  private void fetch(long from, long logEnd, long... offsets) {
    List<DefaultRecordBatch> batches =
        LongStream.of(offsets)
            .mapToObj(offset ->
                (DefaultRecordBatch)
                    MemoryRecords.withRecords(
                            offset, Compression.NONE, new SimpleRecord(10 * offset, new byte[1]))
                        .batches()
                        .iterator()
                        .next())
            .toList();
    finder.search(0, from, new FetchedBatches(batches, batches, 0), logEnd);
  }

  @Test
  void aHoleLastsToWhereTheLogEndedWhenItWasFound() {
    fetch(0, 3, 2);
    finder.watch(LogHoles.NONE, new long[] {3});
    fetch(3, 5, 3, 4);
    assertThat(finder.all()).isEqualTo(LogHoles.NONE);
    fetch(5, 20, 5, 7, 8);
    fetch(9, 22, 12);
    assertThat(finder.all().holes()).containsExactly(new LogHoles.Hole(0, 6, 22, 71));
    finder.watch(LogHoles.NONE, new long[] {22});
    assertThat(finder.all()).isEqualTo(LogHoles.NONE);
  }
}
