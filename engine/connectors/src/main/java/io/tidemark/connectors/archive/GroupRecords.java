package io.tidemark.connectors.archive;

import io.tidemark.connectors.kafka.batch.StoredRun;
import io.tidemark.connectors.parquet.ColumnCursor;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * The records of a group of rows, in the bytes that Kafka has for an unpacked batch. So the code
 * that reads a topic reads an archive too, and cannot judge an event differently. It unpacks only
 * as far as it is read, while the page is in the reader's cache.
 */
final class GroupRecords extends InputStream implements StoredRun.Columns {
  /** The most that a record or a header takes besides its strings. */
  private static final int MOST_OTHER_BYTES = 36;

  private final FileSummary.Group group;
  private final ColumnCursor offsets;
  private final ColumnCursor times;
  private final ColumnCursor keys;
  private final ColumnCursor values;
  private final ColumnCursor headerKeys;
  private final ColumnCursor headerValues;
  private int rowsLeft;

  // Those of the record at hand, as they are stored.
  private byte[] headers = new byte[0];
  private int headerBytes;
  private int headerCount;

  /** A record that did not fit into the last read. */
  private ByteBuffer spilled = ByteBuffer.allocate(0);

  GroupRecords(FileSummary.Group group, IntFunction<ColumnCursor> columns) {
    this.group = group;
    rowsLeft = group.rows();
    offsets = columns.apply(RecordTable.OFFSET);
    times = columns.apply(RecordTable.TIMESTAMP);
    keys = columns.apply(RecordTable.KEY);
    values = columns.apply(RecordTable.VALUE);
    headerKeys = columns.apply(RecordTable.HEADER_KEY);
    headerValues = columns.apply(RecordTable.HEADER_VALUE);
  }

  /** Returns the header of a batch with a group's first records. */
  static DefaultRecordBatch headerOf(FileSummary.Group group, int records) {
    ByteBuffer header = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeHeader(
        header,
        group.first(),
        (int) (group.next() - 1 - group.first()),
        header.capacity(),
        RecordBatch.CURRENT_MAGIC_VALUE,
        CompressionType.NONE,
        TimestampType.CREATE_TIME,
        group.baseMillis(),
        group.baseMillis(),
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        records);
    return (DefaultRecordBatch) MemoryRecords.readableRecords(header.clear()).firstBatch();
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] out, int start, int length) {
    int end = start + length;
    int at = unspill(out, start, end);
    while (at < end && rowsLeft > 0) {
      at = putRecord(out, at, end);
    }
    return at == start && length > 0 ? -1 : at - start;
  }

  @Override
  public void peek(StoredRun run, byte[] window, long from, long to, int most, int enoughBytes) {
    run.size = 0;
    if (group.hasHeaders() || spilled.hasRemaining() || rowsLeft == 0) {
      return;
    }
    int count = offsets.countDefined(times.countDefined(values.countDefined(most)));
    long first = offsets.numberAhead(0);
    count = first < from ? 0 : Math.clamp(to - first, 0, count);
    run.reserve(count);
    run.firstOffset = first;
    // A record of Kafka's never ends at its value, and decoders read whole words.
    int room = window.length - MOST_OTHER_BYTES;
    int end = 0;
    int size = 0;
    for (; size < count && end < enoughBytes; size++) {
      long length = values.numberAhead(size);
      if (length > room - end || offsets.numberAhead(size) != first + size) {
        break;
      }
      run.valueStarts[size] = end;
      end += (int) length;
      run.valueEnds[size] = end;
      run.times[size] = times.numberAhead(size);
    }
    run.size = size;
    System.arraycopy(values.bytes, values.nextStart(), window, 0, end);
  }

  @Override
  public void pass(int count) {
    rowsLeft -= count;
    offsets.pass(count);
    times.pass(count);
    values.pass(count);
    for (int row = group.hasKeys() ? 0 : count; row < count; row++) {
      var _ = keys.next();
    }
  }

  private int unspill(byte[] out, int at, int end) {
    int count = Math.min(spilled.remaining(), end - at);
    spilled.get(out, at, count);
    return at + count;
  }

  private int putRecord(byte[] out, int start, int end) {
    rowsLeft--;
    var _ = offsets.next();
    int offsetDelta = (int) (offsets.number - group.first());
    long timeDelta =
        (times.next() == 0 ? RecordBatch.NO_TIMESTAMP : times.number) - group.baseMillis();
    int keyLength = group.hasKeys() && keys.next() > 0 ? (int) keys.number : -1;
    int valueLength = values.next() > 0 ? (int) values.number : -1;
    if (group.hasHeaders()) {
      takeHeaders();
    }
    int payload = Math.max(0, keyLength) + Math.max(0, valueLength) + headerBytes;
    int length =
        1
            + ByteUtils.sizeOfVarlong(timeDelta)
            + ByteUtils.sizeOfVarint(offsetDelta)
            + ByteUtils.sizeOfVarint(keyLength)
            + ByteUtils.sizeOfVarint(valueLength)
            + ByteUtils.sizeOfVarint(headerCount)
            + payload;
    boolean fits = payload + MOST_OTHER_BYTES <= end - start;
    byte[] into = fits ? out : new byte[payload + MOST_OTHER_BYTES];
    int at = put(into, fits ? start : 0, length);
    into[at++] = 0; // The attributes.
    at = put(into, put(into, at, timeDelta), offsetDelta);
    at = put(into, put(into, put(into, at, keys, keyLength), values, valueLength), headerCount);
    if (headerBytes > 0) {
      System.arraycopy(headers, 0, into, at, headerBytes);
    }
    if (fits) {
      return at + headerBytes;
    }
    spilled = ByteBuffer.wrap(into, 0, at + headerBytes);
    return unspill(out, start, end);
  }

  private void takeHeaders() {
    headerBytes = 0;
    headerCount = 0;
    do {
      int valueLength = headerValues.next() == 2 ? (int) headerValues.number : -1;
      if (headerKeys.next() > 0) {
        int most = headerBytes + (int) headerKeys.number + valueLength + MOST_OTHER_BYTES;
        if (most > headers.length) {
          headers = Arrays.copyOf(headers, 2 * most);
        }
        headerBytes =
            put(
                headers,
                put(headers, headerBytes, headerKeys, (int) headerKeys.number),
                headerValues,
                valueLength);
        headerCount++;
      }
    } while (headerKeys.rowGoesOn());
  }

  /** Puts the string at which a column stands. A length of -1 stands for null. */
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
}
