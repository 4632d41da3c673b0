package io.tidemark.storage.runs;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Native;
import java.util.Arrays;

/**
 * A short row with a weight, which is never zero. A page is such entries in the order of their
 * rows. An array of entries has {@link #SLACK} bytes after the last, since words are read
 * unchecked.
 *
 * <pre>
 * entry: its size | weight | row
 *    or: its size | WIDE | row | weight in eight bytes
 * </pre>
 */
final class Entry {
  static final int MAX_ROW_BYTES = 80;
  static final int HEADER_BYTES = 2;
  static final int MAX_EXTRA_BYTES = HEADER_BYTES + Long.BYTES;
  static final int SLACK = 4 * Long.BYTES;

  private static final byte WIDE = Byte.MIN_VALUE;

  private Entry() {}

  static int size(byte[] data, int at) {
    return data[at] & 0xff;
  }

  static int rowLength(byte[] data, int at) {
    return size(data, at) - (data[at + 1] == WIDE ? MAX_EXTRA_BYTES : HEADER_BYTES);
  }

  static long weight(byte[] data, int at) {
    return data[at + 1] == WIDE
        ? NativeWords.readWithin(data, at + size(data, at) - Long.BYTES)
        : data[at + 1];
  }

  /** Writes an entry, and returns the position after it. */
  static int write(byte[] data, int at, byte[] row, int rowAt, int length, long weight) {
    System.arraycopy(row, rowAt, data, at + HEADER_BYTES, length);
    boolean isWide = weight <= WIDE || weight > Byte.MAX_VALUE;
    if (isWide) {
      NativeWords.write(data, at + HEADER_BYTES + length, weight);
    }
    data[at] = (byte) (length + (isWide ? MAX_EXTRA_BYTES : HEADER_BYTES));
    data[at + 1] = isWide ? WIDE : (byte) weight;
    return at + size(data, at);
  }

  /** Copies an entry to a later place in its array, and returns its size. */
  static int copy(byte[] data, int from, int to) {
    int size = size(data, from);
    int done = 0;
    do {
      Native.putLong(data, to + done, Native.getLong(data, from + done));
      Native.putLong(data, to + done + 8L, Native.getLong(data, from + done + 8L));
      Native.putLong(data, to + done + 16L, Native.getLong(data, from + done + 16L));
      Native.putLong(data, to + done + 24L, Native.getLong(data, from + done + 24L));
      done += SLACK;
    } while (done < size);
    return size;
  }

  static int compare(byte[] left, int leftAt, byte[] right, int rightAt) {
    return compareWith(left, leftAt, right, rightAt + HEADER_BYTES, rowLength(right, rightAt));
  }

  /** Compares an entry's row with bytes that are followed by a word of slack. */
  static int compareWith(byte[] data, int at, byte[] other, int otherAt, int otherLength) {
    int length = rowLength(data, at);
    int common = Math.min(length, otherLength);
    for (int done = 0; done < common; done += Long.BYTES) {
      long mine = Native.getLong(data, (long) at + HEADER_BYTES + done);
      long theirs = Native.getLong(other, (long) otherAt + done);
      if (mine != theirs) {
        int shift = Long.numberOfTrailingZeros(mine ^ theirs) & -Byte.SIZE;
        if (done + (shift >> 3) >= common) {
          break;
        }
        return (int) ((mine >>> shift) & 0xff) - (int) ((theirs >>> shift) & 0xff);
      }
    }
    return length - otherLength;
  }

  /** Returns the shortest start of an entry's row that comes after the row of an earlier entry. */
  static byte[] separator(byte[] data, int earlier, int at) {
    int before = earlier + HEADER_BYTES;
    int row = at + HEADER_BYTES;
    int common =
        Arrays.mismatch(
            data, before, before + rowLength(data, earlier), data, row, row + rowLength(data, at));
    return Arrays.copyOfRange(data, row, row + common + 1);
  }
}
