package io.tidemark.connectors.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Packs records as Kafka does, without compression. So the code that reads a topic reads an archive
 * too, and cannot judge an event differently.
 */
final class BatchBuilder {
  /** A lane takes such a batch in one slice. */
  private static final int BATCH_BYTES = 120 << 10;

  /** The most that a record takes besides its key, value and headers, and their lengths. */
  private static final int MOST_HEAD_BYTES = 26;

  private final List<DefaultRecordBatch> batches = new ArrayList<>();
  private long heapBytes;
  private ByteBuffer open = ByteBuffer.allocate(0);
  private int count;
  private long firstOffset;
  private long lastOffset;
  private long firstMillis;

  /** Takes the headers' names and values in turns. */
  void add(
      long offset,
      long timeMillis,
      @Nullable ByteBuffer key,
      @Nullable ByteBuffer value,
      List<@Nullable ByteBuffer> headers) {
    int body = sizeOf(key) + sizeOf(value) + ByteUtils.sizeOfVarint(headers.size() / 2);
    for (int i = 0; i < headers.size(); i++) {
      body += sizeOf(headers.get(i));
    }
    if (open.remaining() < body + MOST_HEAD_BYTES || offset - firstOffset > Integer.MAX_VALUE) {
      close();
      open =
          ByteBuffer.allocate(
              Math.max(
                  BATCH_BYTES, DefaultRecordBatch.RECORD_BATCH_OVERHEAD + body + MOST_HEAD_BYTES));
      open.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
      heapBytes += open.capacity();
      firstOffset = offset;
      // A batch's own time cannot be before 1970, though a record's can.
      firstMillis = Math.max(0, timeMillis);
    }
    long timeDelta = timeMillis - firstMillis;
    int offsetDelta = (int) (offset - firstOffset);
    ByteUtils.writeVarint(
        1 + ByteUtils.sizeOfVarlong(timeDelta) + ByteUtils.sizeOfVarint(offsetDelta) + body, open);
    open.put((byte) 0); // The attributes.
    ByteUtils.writeVarlong(timeDelta, open);
    ByteUtils.writeVarint(offsetDelta, open);
    put(key);
    put(value);
    ByteUtils.writeVarint(headers.size() / 2, open);
    for (int i = 0; i < headers.size(); i++) {
      put(headers.get(i));
    }
    lastOffset = offset;
    count++;
  }

  long heapBytes() {
    return heapBytes;
  }

  List<DefaultRecordBatch> finish() {
    close();
    return batches;
  }

  private static int sizeOf(@Nullable ByteBuffer part) {
    return part == null ? 1 : ByteUtils.sizeOfVarint(part.remaining()) + part.remaining();
  }

  private void put(@Nullable ByteBuffer part) {
    ByteUtils.writeVarint(part == null ? -1 : part.remaining(), open);
    if (part != null) {
      open.put(part);
    }
  }

  private void close() {
    if (count == 0) {
      return;
    }
    int size = open.position();
    DefaultRecordBatch.writeHeader(
        open.flip(),
        firstOffset,
        (int) (lastOffset - firstOffset),
        size,
        RecordBatch.CURRENT_MAGIC_VALUE,
        CompressionType.NONE,
        TimestampType.CREATE_TIME,
        firstMillis,
        firstMillis,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        count);
    batches.add((DefaultRecordBatch) MemoryRecords.readableRecords(open.position(0)).firstBatch());
    count = 0;
  }
}
