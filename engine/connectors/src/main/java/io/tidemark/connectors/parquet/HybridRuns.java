package io.tidemark.connectors.parquet;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Decodes Parquet's mix of runs and packed bits, which holds levels and a dictionary's indexes,
 * many values at a time.
 */
final class HybridRuns {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] page;
  private final int end;
  private final int width;
  private final long mask;

  /** Where the next run begins. */
  private long next;

  // Of the run at hand.
  private long left;
  private boolean isPacked;
  private long bit;

  /** Takes a part of a page that has {@link ChunkPages#PADDING}. */
  HybridRuns(byte[] page, int start, int end, int width) throws IOException {
    if (width < 0
        || width > Integer.SIZE
        || end < start
        || end > page.length - ChunkPages.PADDING) {
      throw new IOException("a page's levels or indexes are damaged");
    }
    this.page = page;
    this.end = end;
    this.width = width;
    next = start;
    mask = (1L << width) - 1;
  }

  /** Passes so many values and returns true, if a single run repeats the given one for as long. */
  boolean skipRunOf(int value, int count) throws IOException {
    if (left == 0) {
      beginRun();
    }
    boolean holds = !isPacked && left >= count && valueAt(bit) == value;
    left -= holds ? count : 0;
    return holds;
  }

  void read(int[] into, int count) throws IOException {
    for (int at = 0; at < count; ) {
      if (left == 0) {
        beginRun();
      }
      int stop = (int) Math.min(count, at + left);
      left -= stop - at;
      if (isPacked) {
        long from = bit;
        for (int i = at; i < stop; i++, from += width) {
          into[i] = valueAt(from);
        }
        bit = from;
      } else {
        Arrays.fill(into, at, stop, valueAt(bit));
      }
      at = stop;
    }
    if (bit > (long) Byte.SIZE * end) {
      throw new IOException("a page ends before its values do");
    }
  }

  private int valueAt(long from) {
    return (int) (((long) LONGS.get(page, (int) (from >>> 3)) >>> (from & 7)) & mask);
  }

  private void beginRun() throws IOException {
    long header = 0;
    for (int shift = 0, part = -1; part < 0; shift += 7) {
      if (next >= end || shift > Integer.SIZE) {
        throw new IOException("a page ends before its values do");
      }
      part = page[(int) next++];
      header |= (part & 0x7FL) << shift;
    }
    isPacked = (header & 1) == 1;
    left = isPacked ? Byte.SIZE * (header >> 1) : header >> 1;
    bit = Byte.SIZE * next;
    next += isPacked ? width * (header >> 1) : Math.ceilDiv(width, Byte.SIZE);
  }
}
