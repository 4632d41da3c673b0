package io.tidemark.connectors.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Decompresses a batch into one reusable array, and walks its records in place. */
final class RecordCursor {
  private static final int INITIAL_BYTES = 64 << 10;
  private static final int MAX_KEPT_BYTES = 2 << 20;
  private static final int MAX_BYTES = 256 << 20;

  byte[] bytes = new byte[INITIAL_BYTES];
  long offset;
  long timeMillis;
  int keyStart;

  /** Negative if the record has no key. */
  int keyLength;

  int valueStart;

  /** Negative if the record has no value. */
  int valueLength;

  private int at;
  private int end;
  private int remaining;
  private long baseOffset;
  private long baseMillis;
  private boolean appendTime;

  /** Stands before the batch's first record. */
  void open(DefaultRecordBatch batch, BufferSupplier buffers) throws UnreadableLog {
    baseOffset = batch.baseOffset();
    appendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    baseMillis = appendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    remaining = batch.countOrNull();
    at = 0;
    end = 0;
    if (bytes.length > MAX_KEPT_BYTES) {
      bytes = new byte[INITIAL_BYTES];
    }
    try (InputStream in = batch.recordInputStream(buffers)) {
      while ((end += in.readNBytes(bytes, end, bytes.length - end)) == bytes.length) {
        if (end >= MAX_BYTES) {
          throw new UnreadableLog(describeBatch() + " holds more than 256 MiB");
        }
        bytes = Arrays.copyOf(bytes, 2 * end);
      }
    } catch (IOException | KafkaException e) {
      throw new UnreadableLog(describeBatch() + " cannot be decompressed", e);
    }
  }

  /** Moves to the next record, and returns false if there is none. */
  boolean next() throws UnreadableLog {
    if (remaining <= 0) {
      return false;
    }
    remaining--;
    int recordEnd = endOf(varint(), end);
    at++; // The attributes, which no version of Kafka uses.
    long timeDelta = varint();
    timeMillis = appendTime ? baseMillis : baseMillis + timeDelta;
    offset = baseOffset + varint();
    keyLength = lengthWithin(recordEnd);
    keyStart = at;
    at += Math.max(0, keyLength);
    valueLength = lengthWithin(recordEnd);
    valueStart = at;
    at = recordEnd;
    return true;
  }

  /** Fills the array with the times of the records that follow, and returns how many there are. */
  int peekTimes(long[] times) {
    int start = at;
    int count = 0;
    try {
      for (; count < Math.min(remaining, times.length); count++) {
        int recordEnd = endOf(varint(), end);
        at++;
        times[count] = appendTime ? baseMillis : baseMillis + varint();
        at = recordEnd;
      }
    } catch (UnreadableLog malformed) {
      // It is reported when the cursor gets there.
    }
    at = start;
    return count;
  }

  byte[] copyOfValue() {
    return Arrays.copyOfRange(bytes, valueStart, valueStart + Math.max(0, valueLength));
  }

  private int lengthWithin(int bound) throws UnreadableLog {
    long length = varint();
    return length < 0 ? -1 : endOf(length, bound) - at;
  }

  private int endOf(long length, int bound) throws UnreadableLog {
    if (length < 0 || length > bound - at) {
      throw malformed();
    }
    return at + (int) length;
  }

  private long varint() throws UnreadableLog {
    if (at < end - 1) {
      // Nearly all have one byte or two, and offsets and times change between those.
      int first = bytes[at];
      int second = bytes[at + 1] & (first >> 7);
      if (second >= 0) {
        at += 1 - (first >> 7);
        long zigzag = (first & 0x7F) | (second << 7);
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    return longVarint();
  }

  private long longVarint() throws UnreadableLog {
    long zigzag = 0;
    for (int shift = 0; at < end; shift += 7) {
      byte next = bytes[at++];
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw malformed();
  }

  private UnreadableLog malformed() {
    return new UnreadableLog(describeBatch() + " is malformed");
  }

  private String describeBatch() {
    return "the batch at offset " + baseOffset;
  }
}
