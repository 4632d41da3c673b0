package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.storage.memory.Native;
import java.util.Arrays;

/**
 * Where each of the {@link Strips} lies in the rows of a block. A value is stored as its signed
 * distance from its strip's base, in a fixed number of bytes, so a constant takes none. Bases are
 * round numbers, so that senders with like rows arrive at the same layout.
 *
 * <pre>
 * layout: (a bit for each of a column's strips that follows | strip...)...
 * strip:  width in bytes | base, without the bits that the width implies are zero
 * </pre>
 */
final class BlockLayout {
  /** For each column, a bit for each strip that rows have. */
  final int[] inUse;

  int rowBytes;

  private final long[] bases;
  private final int[] widths;
  private final int[] offsets;

  /** The sender's: the least and the greatest value that each strip has had. */
  private final long[] least;

  private final long[] most;
  private byte[] encoded = {};

  BlockLayout(int columnCount) {
    inUse = new int[columnCount];
    bases = new long[columnCount * Strips.MAX_COUNT];
    widths = new int[bases.length];
    offsets = new int[bases.length];
    least = new long[bases.length];
    most = new long[bases.length];
  }

  byte[] encoded() {
    return encoded;
  }

  /**
   * Writes a strip into rows that lie a stride apart, and tells whether all its values fit. It
   * overwrites up to seven bytes after each, so strips must be written in order.
   */
  boolean pack(int column, int strip, long[] values, int rows, byte[] out, int start, int stride) {
    int place = column * Strips.MAX_COUNT + strip;
    long base = bases[place];
    int width = widths[place];
    long spread = 0;
    if (width == 0) {
      for (int row = 0; row < rows; row++) {
        spread |= values[row] ^ base;
      }
      return spread == 0;
    }
    long half = 1L << (Byte.SIZE * width - 1);
    Words.checkStrided(out, start + offsets[place], rows, stride);
    long at = (long) start + offsets[place];
    for (int row = 0; row < rows; row++, at += stride) {
      long distance = values[row] - base;
      Native.putLong(out, at, distance);
      spread |= distance + half;
    }
    return width == Long.BYTES || spread >>> (Byte.SIZE * width) == 0;
  }

  /** Reads a strip from rows that lie side by side and are followed by a word of slack. */
  void unpack(int column, int strip, byte[] data, int rows, long[] values) {
    int place = column * Strips.MAX_COUNT + strip;
    long base = bases[place];
    if (widths[place] == 0) {
      Arrays.fill(values, 0, rows, base);
      return;
    }
    int shift = Long.SIZE - Byte.SIZE * widths[place];
    int stride = rowBytes;
    Words.checkStrided(data, offsets[place], rows, stride);
    long at = offsets[place];
    for (int row = 0; row < rows; row++, at += stride) {
      values[row] = base + (Native.getLong(data, at) << shift >> shift);
    }
  }

  /** Makes a strip hold these values too. {@link #finish} must follow. */
  void widen(int column, int strip, long[] values, int rows) {
    int place = column * Strips.MAX_COUNT + strip;
    boolean isNew = (inUse[column] >> strip & 1) == 0;
    long low = isNew ? Long.MAX_VALUE : least[place];
    long high = isNew ? Long.MIN_VALUE : most[place];
    for (int row = 0; row < rows; row++) {
      low = Math.min(low, values[row]);
      high = Math.max(high, values[row]);
    }
    inUse[column] |= 1 << strip;
    least[place] = low;
    most[place] = high;
    int aroundZero = bytesOf(Varint.zigzag(low) | Varint.zigzag(high));
    int aligned = bytesOf(low ^ high);
    int width = Math.min(aroundZero, aligned);
    widths[place] = width;
    bases[place] =
        width == aroundZero ? 0 : width == 0 ? low : (low >> zeros(width) | 1) << zeros(width);
  }

  /** Places and encodes the strips, once they are widened. */
  void finish() {
    place();
    byte[] out = new byte[inUse.length + (bases.length + 1) * (1 + Varint.MAX_BYTES)];
    int at = 0;
    for (int column = 0; column < inUse.length; column++) {
      out[at++] = (byte) inUse[column];
      for (int left = inUse[column]; left != 0; left &= left - 1) {
        int place = column * Strips.MAX_COUNT + Integer.numberOfTrailingZeros(left);
        out[at] = (byte) widths[place];
        at = Varint.write(out, at + 1, Varint.zigzag(bases[place] >> zeros(widths[place])));
      }
    }
    encoded = Arrays.copyOf(out, at);
  }

  /** Tells whether this is the layout that is encoded here. None is the start of another. */
  boolean isAt(byte[] data, int at) {
    return encoded.length > 0 && Words.equal(encoded, 0, data, at, encoded.length);
  }

  /** Becomes the layout that is encoded here. */
  void read(byte[] data, int start) {
    int at = start;
    for (int column = 0; column < inUse.length; column++) {
      inUse[column] = data[at++] & 0xff;
      for (int left = inUse[column]; left != 0; left &= left - 1) {
        int place = column * Strips.MAX_COUNT + Integer.numberOfTrailingZeros(left);
        widths[place] = data[at++];
        int length = Varint.length(data, at);
        bases[place] = Varint.unzigzag(Varint.read(data, at, length)) << zeros(widths[place]);
        at += length;
      }
    }
    encoded = Arrays.copyOfRange(data, start, at);
    place();
  }

  private void place() {
    rowBytes = 0;
    for (int column = 0; column < inUse.length; column++) {
      for (int left = inUse[column]; left != 0; left &= left - 1) {
        int place = column * Strips.MAX_COUNT + Integer.numberOfTrailingZeros(left);
        offsets[place] = rowBytes;
        rowBytes += widths[place];
      }
    }
  }

  /** Returns how many low bits of a base are zero. */
  private static int zeros(int width) {
    return Math.max(0, Byte.SIZE * width - 1);
  }

  private static int bytesOf(long bits) {
    return Long.BYTES - Long.numberOfLeadingZeros(bits) / Byte.SIZE;
  }
}
