package io.tidemark.connectors.parquet;

import java.io.IOException;

/**
 * Decodes a page's numbers in Parquet's packed deltas, all at once. The library makes a buffer for
 * each eight of them, and gives each a call.
 */
final class DeltaBlocks {
  private final byte[] page;
  private final int end;

  /** The next byte. */
  int at;

  /** Takes a part of a page that has {@link ChunkPages#PADDING}. */
  DeltaBlocks(byte[] page, int start, int end) {
    this.page = page;
    this.end = end;
    at = start;
  }

  /** Fills the array, which must be as long as the page says, and moves past the numbers. */
  void read(long[] into) throws IOException {
    long blockValues = unsigned();
    long parts = unsigned();
    if (unsigned() != into.length
        || parts < 1
        || blockValues < parts
        || blockValues > Short.MAX_VALUE
        || blockValues % (Byte.SIZE * parts) != 0) {
      throw new IOException("a page's deltas are damaged");
    }
    int partValues = (int) (blockValues / parts);
    long value = signed();
    if (into.length > 0) {
      into[0] = value;
    }
    for (int done = 1; done < into.length; ) {
      long least = signed();
      int widths = take((int) parts);
      // The last block has no bytes for the parts that it does not need.
      for (int part = 0; part < parts && done < into.length; part++) {
        int width = Byte.toUnsignedInt(page[widths + part]);
        int stop = Math.min(into.length, done + partValues);
        long mask = width < Long.SIZE ? (1L << width) - 1 : -1;
        long bit = (long) Byte.SIZE * take(width * partValues / Byte.SIZE);
        for (; done < stop; done++, bit += width) {
          value += least + (bitsAt(bit, width) & mask);
          into[done] = value;
        }
      }
    }
  }

  private long bitsAt(long bit, int width) {
    int first = (int) (bit >>> 3);
    int shift = (int) bit & 7;
    long bits = (long) HybridRuns.LONGS.get(page, first) >>> shift;
    return shift + width > Long.SIZE ? bits | (long) page[first + Long.BYTES] << -shift : bits;
  }

  private long signed() throws IOException {
    long zigzag = unsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private long unsigned() throws IOException {
    long number = 0;
    for (int shift = 0, part = -1; part < 0; shift += 7) {
      part = page[take(1)];
      number |= (part & 0x7FL) << shift;
    }
    return number;
  }

  /** Passes so many bytes, and returns where they start. */
  private int take(int bytes) throws IOException {
    if (bytes > end - at) {
      throw new IOException("a page ends before its values do");
    }
    at += bytes;
    return at - bytes;
  }
}
