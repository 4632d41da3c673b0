package io.tidemark.connectors.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.types.MemoryPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

class FetchBudgetTest {
  private static final int LENGTH_AT = 8;
  private static final int ATTRIBUTES_AT = 21;

  private final FetchBudget budget = new FetchBudget(new MemoryPool(16 << 20));

  @Test
  void batchesOfOneSnappyBlockTakeTurns() throws Exception {
    OpenBatch first = open(unframed(3000));
    assertThat(first.fill(new byte[4 << 20], 0)).isGreaterThan(3_000_000);
    assertThat(open(unframed(3000))).isNull();
    assertThat(open(batchOf(records(Compression.snappy().build(), 3000)))).isNotNull();

    first.close();
    assertThat(open(unframed(3000))).isNotNull();
  }

  @Test
  void oneThatNobodyReadsOnMakesWay() throws Exception {
    DefaultRecordBatch batch = unframed(3000);
    OpenBatch first = open(batch);
    budget.rest(first);
    int refusals = 0;
    while (open(batch) == null) {
      assertThat(++refusals).isLessThan(1000);
    }
    assertThat(budget.resume(first)).isNull();
  }

  @Test
  void oneThatWouldFillTheHeapStopsTheSource() {
    assertThatThrownBy(() -> open(unframed(20_000))).hasMessageContaining("more memory");
  }

  private OpenBatch open(DefaultRecordBatch batch) throws UnreadableLog {
    return budget.open(batch, null, BufferSupplier.create());
  }

  private static MemoryRecords records(Compression compression, int kilobytes) {
    return MemoryRecords.withRecords(
        compression,
        Collections.nCopies(kilobytes, new SimpleRecord(new byte[1000]))
            .toArray(SimpleRecord[]::new));
  }

  /** Returns a batch as librdkafka compresses it. */
  private static DefaultRecordBatch unframed(int kilobytes) throws IOException {
    ByteBuffer plain = records(Compression.NONE, kilobytes).buffer();
    int header = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    byte[] bytes = new byte[plain.remaining()];
    plain.get(bytes);
    byte[] block = Snappy.compress(Arrays.copyOfRange(bytes, header, bytes.length));
    ByteBuffer packed = ByteBuffer.allocate(header + block.length);
    packed.put(bytes, 0, header).put(block).flip();
    packed.putInt(LENGTH_AT, packed.limit() - LENGTH_AT - Integer.BYTES);
    packed.putShort(ATTRIBUTES_AT, CompressionType.SNAPPY.id);
    return batchOf(MemoryRecords.readableRecords(packed));
  }

  private static DefaultRecordBatch batchOf(MemoryRecords records) {
    return (DefaultRecordBatch) records.firstBatch();
  }
}
