package io.tidemark.connectors.archive;

import io.tidemark.connectors.parquet.ColumnCursor;
import java.util.Arrays;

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

  /** The most that a record takes besides its key, value and headers. */
  private static final int MOST_OTHER_BYTES = 36;

  private final List<DefaultRecordBatch> batches = new ArrayList<>();
  private long heapBytes;
  private byte[] open = new byte[0];
  private int size;
  private int count;
  private long firstOffset;
  private long lastOffset;
  private long firstMillis;

  // Those of the next record, as they are stored.
  private byte[] headers = new byte[0];
  private int headerBytes;
  private int headerCount;

  /** Takes the strings at which two columns stand. A length of -1 stands for null. */
  void addHeader(ColumnCursor name, ColumnCursor value, int valueLength) {
    int most = headerBytes + (int) name.number + valueLength + MOST_OTHER_BYTES;
    if (most > headers.length) {
      headers = Arrays.copyOf(headers, 2 * most);
    }
    headerBytes = put(headers, put(headers, headerBytes, name, (int) name.number), value, valueLength);
    headerCount++;
  }

  void clearHeaders() {
    headerBytes = 0;
    headerCount = 0;
  }

  /** Adds a record likewise, with the headers since those were cleared. */
  void add(long offset, long timeMillis, ColumnCursor key, int keyLength, ColumnCursor value, int valueLength) {
    int payload = Math.max(0, keyLength) + Math.max(0, valueLength) + headerBytes;
    if (open.length - size < payload + MOST_OTHER_BYTES || offset - firstOffset > Integer.MAX_VALUE) {
      begin(offset, timeMillis, payload);
    }
    long timeDelta = timeMillis - firstMillis;
    int offsetDelta = (int) (offset - firstOffset);
    int length = 1 + ByteUtils.sizeOfVarlong(timeDelta) + ByteUtils.sizeOfVarint(offsetDelta)
        + ByteUtils.sizeOfVarint(keyLength) + ByteUtils.sizeOfVarint(valueLength) + ByteUtils.sizeOfVarint(headerCount) + payload;
    byte[] out = open;
    // The byte of attributes stays 0.
    int at = put(out, put(out, put(out, size, length) + 1, timeDelta), offsetDelta);
    at = put(out, put(out, put(out, at, key, keyLength), value, valueLength), headerCount);
    if (headerBytes > 0) {
      System.arraycopy(headers, 0, out, at, headerBytes);
    }
    size = at + headerBytes;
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

  private static int put(byte[] out, int at, ColumnCursor text, int length) {
    int start = put(out, at, length);
    if (length <= 0) {
      return start;
    }
    System.arraycopy(text.bytes, text.start, out, start, length);
    return start + length;
  }

  /** Kafka's own writer of these goes through a buffer's checks for each byte. */
  private static int put(byte[] out, int from, long number) {
    int at = from;
    long zigzag = (number << 1) ^ (number >> 63);
    for (; (zigzag & ~0x7FL) != 0; zigzag >>>= 7) {
      out[at++] = (byte) (zigzag | 0x80);
    }
    out[at] = (byte) zigzag;
    return at + 1;
  }

  private void begin(long offset, long timeMillis, int payload) {
    close();
    size = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    open = new byte[Math.max(BATCH_BYTES, size + payload + MOST_OTHER_BYTES)];
    heapBytes += open.length;
    firstOffset = offset;
    // A batch's own time cannot be before 1970, though a record's can.
    firstMillis = Math.max(0, timeMillis);
  }

  private void close() {
    if (count == 0) {
      return;
    }
    DefaultRecordBatch.writeHeader(
        ByteBuffer.wrap(open, 0, size), firstOffset, (int) (lastOffset - firstOffset), size, RecordBatch.CURRENT_MAGIC_VALUE,
        CompressionType.NONE, TimestampType.CREATE_TIME, firstMillis, firstMillis,
        RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false, /* isControlBatch= */ false, /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH, count);
    batches.add((DefaultRecordBatch) MemoryRecords.readableRecords(ByteBuffer.wrap(open, 0, size)).firstBatch());
    count = 0;
  }
}
