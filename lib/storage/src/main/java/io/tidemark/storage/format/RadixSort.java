package io.tidemark.storage.format;

import io.tidemark.types.BytesVector;
import java.util.Arrays;

/**
 * A stable sort of row numbers by their strings. It sorts by the first few bytes, and then each
 * stretch of rows that tie by the next few. It can pause between stretches.
 */
public final class RadixSort {
  /** Two words, two row numbers, and a string's place. */
  public static final int BYTES_PER_ROW = 32;

  /** Fewer rows are sorted by comparing them. */
  private static final int MIN_COUNTED_ROWS = 128;

  private static final int DIGITS = 1 << Byte.SIZE;

  /** In place of an offset: the strings differ at most in how many zeros they end with. */
  private static final int BY_LENGTH = -1;

  private static final int DONE = -2;

  private final BytesVector keys;
  private final int[] rows;
  private final int[] oldRows;

  /** For each row of a stretch, some bytes of its key, and in the low bits its place before. */
  private long[] words;

  private long[] otherWords;

  /** The stretches that are left to sort: a start, an end, and how many leading bytes tie. */
  private int[] stack = {};

  private int stackSize;

  /** The least and the greatest length in the stretch that was last loaded. */
  private int shortest;

  private int longest;

  public RadixSort(BytesVector keys) {
    this.keys = keys;
    rows = new int[keys.size];
    Arrays.setAll(rows, row -> row);
    oldRows = new int[keys.size];
    words = new long[keys.size];
    otherWords = new long[keys.size];
    push(0, keys.size, 0);
  }

  /** Returns the row numbers in order, without pausing. */
  public static int[] sort(BytesVector keys) {
    RadixSort sort = new RadixSort(keys);
    while (!sort.isDone()) {
      var _ = sort.step();
    }
    return sort.sorted();
  }

  public boolean isDone() {
    return stackSize == 0;
  }

  /** Sorts one more stretch, and returns how many rows that has. */
  public int step() {
    stackSize -= 3;
    int count = stack[stackSize + 1] - stack[stackSize];
    sortStretch(stack[stackSize], count, stack[stackSize + 2]);
    return count;
  }

  /** Returns the row numbers in order, once the sort is done. */
  public int[] sorted() {
    return rows;
  }

  private void push(int from, int to, int offset) {
    if (to - from > 1 && offset != DONE) {
      stack = stackSize < stack.length ? stack : Arrays.copyOf(stack, 2 * stackSize + 12);
      stack[stackSize++] = from;
      stack[stackSize++] = to;
      stack[stackSize++] = offset;
    }
  }

  private void sortStretch(int from, int count, int offset) {
    int keyBytes = Long.numberOfLeadingZeros(count - 1) / Byte.SIZE;
    long placeMask = -1L >>> (Byte.SIZE * keyBytes);
    long varying = load(from, count, offset, placeMask);
    int next = offset == BY_LENGTH ? DONE : offset + keyBytes;
    if (next >= longest) {
      next = shortest == longest ? DONE : BY_LENGTH;
    }
    if (varying == 0) {
      push(from, from + count, next);
      return;
    }
    if (count < MIN_COUNTED_ROWS) {
      Arrays.sort(words, 0, count);
    } else {
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        if (((varying >>> shift) & (DIGITS - 1)) != 0) {
          distribute(count, shift);
        }
      }
    }
    reorder(from, count, next, placeMask);
  }

  /** Fills {@link #words}, and returns the bits of the keys in which they differ. */
  private long load(int from, int count, int offset, long placeMask) {
    long[] into = words;
    byte[] data = keys.data;
    int[] starts = keys.starts;
    int[] lengths = keys.lengths;
    long some = 0;
    long all = -1;
    int least = Integer.MAX_VALUE;
    int most = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[from + i];
      int length = lengths[row];
      long bytes =
          offset == BY_LENGTH
              ? (long) length << Integer.SIZE
              : length <= offset
                  ? 0
                  : Long.reverseBytes(
                      NativeWords.read(data, starts[row] + offset, length - offset));
      long word = (bytes ^ Long.MIN_VALUE) & ~placeMask;
      least = Math.min(least, length);
      most = Math.max(most, length);
      some |= word;
      all &= word;
      into[i] = word | i;
      oldRows[i] = row;
    }
    shortest = least;
    longest = most;
    return some ^ all;
  }

  private void distribute(int count, int shift) {
    long[] from = words;
    long[] to = otherWords;
    int[] starts = new int[DIGITS + 1];
    for (int i = 0; i < count; i++) {
      starts[digit(from[i], shift) + 1]++;
    }
    for (int digit = 0; digit < DIGITS; digit++) {
      starts[digit + 1] += starts[digit];
    }
    for (int i = 0; i < count; i++) {
      to[starts[digit(from[i], shift)]++] = from[i];
    }
    words = to;
    otherWords = from;
  }

  private static int digit(long word, int shift) {
    return (int) ((word ^ Long.MIN_VALUE) >>> shift) & (DIGITS - 1);
  }

  /** Puts the rows in the order of their words, and notes those that tie. */
  private void reorder(int from, int count, int nextOffset, long placeMask) {
    long[] sorted = words;
    int first = 0;
    for (int i = 0; i < count; i++) {
      rows[from + i] = oldRows[(int) (sorted[i] & placeMask)];
      if (((sorted[i] ^ sorted[first]) & ~placeMask) != 0) {
        push(from + first, from + i, nextOffset);
        first = i;
      }
    }
    push(from + first, from + count, nextOffset);
  }
}
