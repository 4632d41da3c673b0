package io.tidemark.connectors.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.junit.jupiter.api.Test;

class RecordRunTest {
  private static final int RECORDS = 300;

  private final Random random = new Random(1);
  private final RecordCursor record = new RecordCursor();
  private final RecordRun run = new RecordRun(record);

  @Test
  void anOrdinaryBatchIsOneRun() throws UnreadableLog {
    DefaultRecordBatch batch = batch(0);
    byte[] bytes = recordsOf(batch);
    record.begin(batch, bytes, bytes.length);
    var _ = record.peek();
    run.find(RECORDS, Integer.MAX_VALUE);
    assertThat(run.size).isEqualTo(RECORDS);
  }

  @Test
  void aRunHasOnlyWhatTheCursorReadsAlikeAndKeepsItsBounds() throws UnreadableLog {
    int compared = 0;
    for (int round = 0; round < 2000; round++) {
      DefaultRecordBatch batch = batch(0.005);
      byte[] bytes = recordsOf(batch);
      bytes = Arrays.copyOf(bytes, random.nextInt(20, bytes.length + 1));
      for (int damage = random.nextInt(3) * bytes.length / 300; damage > 0; damage--) {
        bytes[random.nextInt(16, bytes.length)] = (byte) random.nextInt();
      }
      record.begin(batch, bytes, bytes.length);
      var _ = record.peek();
      int most = random.nextInt(RECORDS);
      int enoughBytes = random.nextInt(1, 40_000);
      run.find(most, enoughBytes);
      assertThat(run.size).isLessThanOrEqualTo(most);
      for (int i = 0; i < run.size; i++, compared++) {
        assertThat(record.at).isLessThan(enoughBytes);
        assertThat(record.next()).isTrue();
        assertThat(
                new long[] {
                  run.firstOffset + i,
                  run.timeMillis(i),
                  run.valueStarts[i],
                  run.valueEnds[i] - run.valueStarts[i],
                  run.recordEnds[i]
                })
            .containsExactly(
                record.offset, record.timeMillis, record.valueStart, record.valueLength, record.at);
      }
    }
    assertThat(compared).isGreaterThan(20_000);
  }

  /** Makes a batch with this share of gaps, of missing values and of long ones. */
  private DefaultRecordBatch batch(double oddShare) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024), Compression.NONE, TimestampType.CREATE_TIME, 1000);
    long offset = 1000;
    for (int i = 0; i < RECORDS; i++) {
      offset += random.nextDouble() < oddShare ? 2 : 1;
      int length =
          random.nextDouble() < oddShare ? 9000 : random.nextInt(oddShare == 0 ? 16 : 0, 200);
      builder.appendWithOffset(
          offset,
          (1L << 40) + (random.nextInt() >> random.nextInt(4, 32)),
          random.nextBoolean() ? null : new byte[random.nextInt(100)],
          random.nextDouble() < oddShare ? null : new byte[length],
          random.nextBoolean() ? new Header[0] : new Header[] {new RecordHeader("a", new byte[3])});
    }
    return (DefaultRecordBatch) builder.build().batches().iterator().next();
  }

  private static byte[] recordsOf(DefaultRecordBatch batch) {
    ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
    batch.writeTo(bytes);
    return Arrays.copyOfRange(
        bytes.array(), DefaultRecordBatch.RECORD_BATCH_OVERHEAD, bytes.capacity());
  }
}
