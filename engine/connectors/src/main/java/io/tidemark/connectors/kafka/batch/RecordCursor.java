package io.tidemark.connectors.kafka.batch;

import io.tidemark.connectors.records.RawRecord;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Walks, in place, the records in a piece of a decompressed batch. */
public final class RecordCursor extends RawRecord {
  /** The size of a record without key and value. */
  private static final int LEAST_BYTES = 7;

  /** Where the next record begins. */
  public int at;

  /** Where the piece ends, which may be inside a record. */
  public int end;

  private long baseOffset;
  private long baseMillis;
  private boolean appendTime;

  /** Stands before the first record of a piece of the batch. */
  public void begin(DefaultRecordBatch batch, byte[] piece, int length) {
    baseOffset = batch.baseOffset();
    appendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    baseMillis = appendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    isTightlyPacked =
        batch.compressionType() == CompressionType.ZSTD
            || batch.compressionType() == CompressionType.GZIP;
    bytes = piece;
    at = 0;
    end = length;
  }

  /** Reads the offset and the time of the next record without moving, and returns its size. */
  public int peek() throws UnreadableLog {
    int start = at;
    long size = varint() + at - start;
    if (size < LEAST_BYTES || size > Integer.MAX_VALUE) {
      throw malformed();
    }
    readHead();
    at = start;
    return (int) size;
  }

  /** Moves to the next record, and returns false if the piece does not have all of it. */
  public boolean next() throws UnreadableLog {
    if (end - at < LEAST_BYTES) {
      return false;
    }
    int start = at;
    long length = varint();
    if (length > end - at) {
      at = start;
      return false;
    }
    int recordEnd = endOf(length, end);
    readHead();
    keyLength = lengthWithin(recordEnd);
    keyStart = at;
    at += Math.max(0, keyLength);
    valueLength = lengthWithin(recordEnd);
    valueStart = at;
    at = recordEnd;
    return true;
  }

  /** The headers lie between the record's value and the next record, after their number. */
  @Override
  public int headerBytes() {
    return at - valueStart - Math.max(0, valueLength);
  }

  @Override
  public int endOfHeaders() {
    return at;
  }

  boolean hasHeaders() {
    return headerBytes() > 1;
  }

  @Override
  public @Nullable ByteBuffer header(ByteBuffer name) {
    if (!hasHeaders()) {
      return null;
    }
    @Nullable ByteBuffer[] last = new ByteBuffer[1];
    boolean isWhole = forEachHeader((each, value) -> last[0] = name.equals(each) ? value : last[0]);
    // Brokers refuse damaged headers. An empty value gets the record rejected.
    return isWhole ? last[0] : ByteBuffer.allocate(0);
  }

  @Override
  public boolean mayHaveHeader(ByteBuffer name) {
    return mayHaveHeader(bytes, valueStart + Math.max(0, valueLength), at, name);
  }

  /** Looks among a record's headers for the doubled length and the first letter of a short name. */
  static boolean mayHaveHeader(byte[] bytes, int from, int end, ByteBuffer name) {
    for (int at = from + 1; at < end; at++) {
      if (bytes[at - 1] == 2 * name.remaining() && bytes[at] == name.get(name.position())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean forEachHeader(BiConsumer<ByteBuffer, @Nullable ByteBuffer> visitor) {
    if (!hasHeaders()) {
      return true;
    }
    int start = valueStart + Math.max(0, valueLength);
    ByteBuffer in = ByteBuffer.wrap(bytes, start, at - start);
    try {
      for (int left = ByteUtils.readVarint(in); left > 0; left--) {
        ByteBuffer name = sized(in);
        ByteBuffer value = sized(in);
        if (name != null) {
          visitor.accept(name, value);
        }
      }
      return true;
    } catch (BufferUnderflowException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  private static @Nullable ByteBuffer sized(ByteBuffer in) {
    int length = ByteUtils.readVarint(in);
    if (length < 0) {
      return null;
    }
    ByteBuffer part = in.slice(in.position(), length);
    in.position(in.position() + length);
    return part;
  }

  /** Returns the time of a record that has stored this distance from its batch's first. */
  long timeAfter(long deltaMillis) {
    return appendTime ? baseMillis : baseMillis + deltaMillis;
  }

  long offsetInBatch() {
    return offset - baseOffset;
  }

  static long signed(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private void readHead() throws UnreadableLog {
    at++; // The attributes, which no version of Kafka uses.
    timeMillis = timeAfter(varint());
    offset = baseOffset + varint();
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
        return signed((first & 0x7F) | (second << 7));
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
        return signed(zigzag);
      }
    }
    throw malformed();
  }

  public UnreadableLog malformed() {
    return new UnreadableLog("the batch at offset " + baseOffset + " is malformed");
  }
}
