package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.types.MemoryPool;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class FirstTimesTest {
  @Test
  void theLooksIntoAQuietLogsBatchesShareTheirBuffers() {
    List<DefaultRecordBatch> batches =
        IntStream.range(0, 2000).mapToObj(FirstTimesTest::batchAtMinute).toList();
    FirstTimes times = new FirstTimes(new FetchBudget(new MemoryPool(64 << 20)));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    times.check(batches);

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / batches.size())
        .isLessThan(8 << 10);
  }

  private static DefaultRecordBatch batchAtMinute(int minute) {
    SimpleRecord[] records =
        IntStream.range(0, 5)
            .mapToObj(i -> new SimpleRecord(60_000L * minute + i, new byte[20]))
            .toArray(SimpleRecord[]::new);
    return (DefaultRecordBatch)
        MemoryRecords.withRecords(5L * minute, Compression.lz4().build(), records)
            .batches()
            .iterator()
            .next();
  }
}
