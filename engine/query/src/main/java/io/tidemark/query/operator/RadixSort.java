package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;

/**
 * A stable sort of row numbers by their {@link KeyCodec} strings. It sorts by the first few bytes,
 * and then each stretch of rows that tie by the next few. It can pause between stretches.
 */
final class RadixSort {
  /** Two words, two row numbers, and a string's place. */
  static final int BYTES_PER_ROW = 32;

  /** Fewer rows are sorted by comparing them. */
  private static final int MIN_COUNTED_ROWS = 128;

  private static final int DIGITS = 1 << Byte.SIZE;

  private final OperatorContext execution;
  private final BytesVector keys;
  private final int[] rows;
  private final int[] oldRows;

  /** For each row of a stretch, some bytes of its key, and in the low bits its place before. */
  private long[] words;

  private long[] otherWords;

  /** The stretches that are left to sort: a start, an end, and how many leading bytes tie. */
  private int[] stack = {};

  private int stackSize;

  RadixSort(OperatorContext execution, BytesVector keys) {
    this.execution = execution;
    this.keys = keys;
    rows = new int[keys.size];
    Arrays.setAll(rows, row -> row);
    oldRows = new int[keys.size];
    words = new long[keys.size];
    otherWords = new long[keys.size];
    push(0, keys.size, 0);
  }

  /** Sorts until it is done or must yield, and returns whether it is done. */
  boolean advance() {
    while (stackSize > 0) {
      if (execution.shouldYield()) {
        return false;
      }
      stackSize -= 3;
      sort(stack[stackSize], stack[stackSize + 1] - stack[stackSize], stack[stackSize + 2]);
    }
    return true;
  }

  /** Returns the row numbers in order, once the sort is done. */
  int[] sorted() {
    return rows;
  }

  /** No key is a prefix of another, so those that tie up to the end of one are equal. */
  private void push(int from, int to, int offset) {
    if (to - from > 1 && offset < keys.lengths[rows[from]]) {
      stack = Scratch.atLeast(stack, stackSize + 3);
      stack[stackSize++] = from;
      stack[stackSize++] = to;
      stack[stackSize++] = offset;
    }
  }

  private void sort(int from, int count, int offset) {
    execution.spend(2L * count);
    int keyBytes = Long.numberOfLeadingZeros(count - 1) / Byte.SIZE;
    long placeMask = -1L >>> (Byte.SIZE * keyBytes);
    long varying = load(from, count, offset, placeMask);
    if (varying == 0) {
      push(from, from + count, offset + keyBytes);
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
    reorder(from, count, offset + keyBytes, placeMask);
  }

  /** Fills {@link #words}, and returns the bits of the keys in which they differ. */
  private long load(int from, int count, int offset, long placeMask) {
    long[] into = words;
    byte[] data = keys.data;
    int[] starts = keys.starts;
    int[] lengths = keys.lengths;
    long some = 0;
    long all = -1;
    for (int i = 0; i < count; i++) {
      int row = rows[from + i];
      long word = Words.sortable(data, starts[row] + offset, lengths[row] - offset) & ~placeMask;
      some |= word;
      all &= word;
      into[i] = word | i;
      oldRows[i] = row;
    }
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
