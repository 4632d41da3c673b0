package io.tidemark.connectors.kafka.batch;

import io.tidemark.connectors.records.ValueRun;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sound records that have values and consecutive offsets, found in one pass. Most slices are one
 * such run. Whatever ends it is left to the {@link RecordCursor}, which alone finds fault.
 */
public final class RecordRun extends ValueRun {
  /** In each byte, the bit which says that a varint goes on. */
  private static final long MORE_BITS = 0x8080808080808080L;

  private static final long NO_KEY = 1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final RecordCursor record;

  public int[] recordEnds = new int[FIRST_CAPACITY];

  /** Each record's time as it is stored, and the bytes after that. Few are ever asked for. */
  private long[] timeWords = new long[FIRST_CAPACITY];

  public RecordRun(RecordCursor record) {
    this.record = record;
  }

  /**
   * Becomes up to so many of the records that follow its cursor, without moving that. The cursor
   * has just {@linkplain RecordCursor#peek peeked} at the first.
   */
  public void find(int most, int enoughBytes) {
    firstOffset = record.offset;
    size = 0;
    while (size < most && findMore(Math.min(most, recordEnds.length)) == recordEnds.length) {
      valueStarts = Arrays.copyOf(valueStarts, 2 * size);
      valueEnds = Arrays.copyOf(valueEnds, 2 * size);
      recordEnds = Arrays.copyOf(recordEnds, 2 * size);
      timeWords = Arrays.copyOf(timeWords, 2 * size);
    }
    while (size > 1 && recordEnds[size - 2] - record.at >= enoughBytes) {
      size--;
    }
  }

  @Override
  public int endOfHeaders(int index) {
    return recordEnds[index];
  }

  @Override
  public boolean mayHaveHeader(byte[] bytes, int index, ByteBuffer name) {
    return RecordCursor.mayHaveHeader(bytes, valueEnds[index], recordEnds[index], name);
  }

  @Override
  public long timeMillis(int index) {
    long word = timeWords[index];
    return record.timeAfter(RecordCursor.signed(numberIn(word, through(~word & MORE_BITS))));
  }

  /** Returns the bits up to and including the lowest that is set. */
  private static long through(long bits) {
    return bits ^ (bits - 1);
  }

  /** Returns the stored form of the varint that lies in some bytes of a word. */
  private static long numberIn(long word, long mask) {
    return Long.compress(word, mask & ~MORE_BITS);
  }

  /** Numbers stay in their stored form, twice their value, so a negative one is odd. */
  private int findMore(int most) {
    byte[] bytes = record.bytes;
    int end = record.end;
    int at = size == 0 ? record.at : recordEnds[size - 1];
    long firstDelta = record.offsetInBatch();
    int i = size;
    for (; i < most && at < end - 2 * Long.BYTES; i++) {
      long length = bytes[at++];
      if (length < 0) {
        length = (length & 0x7F) | bytes[at++] << 7;
      }
      // One byte of attributes comes before the time, the offset and the key's length.
      long word = (long) WORDS.get(bytes, at + 1);
      long timeEnd = ~word & MORE_BITS;
      long offsetEnd = timeEnd & (timeEnd - 1);
      long keyLengthEnd = offsetEnd & (offsetEnd - 1);
      int recordEnd = at + (int) (length >> 1);
      if ((length & (Long.MIN_VALUE | 1)) != 0
          || recordEnd > end
          || keyLengthEnd == 0
          || numberIn(word, through(offsetEnd) ^ through(timeEnd)) != 2 * (firstDelta + i)) {
        break;
      }
      timeWords[i] = word;
      recordEnds[i] = recordEnd;
      at += 2 + (Long.numberOfTrailingZeros(keyLengthEnd) >>> 3);
      length = numberIn(word, through(keyLengthEnd) ^ through(offsetEnd));
      if (((length & 1) != 0 && length != NO_KEY) || length >> 1 >= recordEnd - at - 1) {
        break;
      }
      at += (int) (length >> 1);
      length = bytes[at++];
      if (length < 0) {
        length = (length & 0x7F) | bytes[at++] << 7;
      }
      if ((length & (Long.MIN_VALUE | 1)) != 0 || length >> 1 > recordEnd - at) {
        break;
      }
      valueStarts[i] = at;
      valueEnds[i] = at + (int) (length >> 1);
      at = recordEnd;
    }
    size = i;
    return i;
  }
}
