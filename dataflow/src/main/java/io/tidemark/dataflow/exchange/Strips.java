package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.util.Arrays;

/**
 * One column as a few strips of longs: its NULLs, its numbers or lengths, and then its scales or
 * the words of its strings. A strip that is not in use stands for zeros.
 */
final class Strips {
  static final int MAX_COUNT = 8;

  private static final int NULLS = 0;
  private static final int MAIN = 1;
  private static final int FIRST_EXTRA = 2;
  private static final int MAX_STRING_BYTES = (MAX_COUNT - FIRST_EXTRA) * Long.BYTES;

  private final long[][] strips = new long[MAX_COUNT][0];
  private int inUse;
  private int size;

  /** Returns whether strips can hold a column's first rows. */
  static boolean canHold(Vector column, int rows) {
    return switch (column) {
      case LongVector _, DoubleVector _ -> true;
      case DecimalVector decimals -> {
        int signs = 0;
        for (int row = 0; row < rows; row++) {
          signs |= decimals.scales[row];
        }
        yield signs >= 0;
      }
      case BytesVector strings -> longest(strings, rows) <= MAX_STRING_BYTES;
      case ObjectVector _ -> false;
    };
  }

  /** Returns a bit for each strip that is in use. */
  int inUse() {
    return inUse;
  }

  long[] strip(int number) {
    return strips[number];
  }

  void clear() {
    inUse = 0;
    size = 0;
  }

  /** Adds rows. The caller writes their part of the strips that are named, and the rest is zero. */
  void extend(int rows, int written) {
    for (int left = inUse | written; left != 0; left &= left - 1) {
      int number = Integer.numberOfTrailingZeros(left);
      if (strips[number].length < size + rows) {
        strips[number] = Scratch.atLeast(strips[number], size + rows);
      }
      if ((inUse >> number & 1) == 0) {
        Arrays.fill(strips[number], 0, size, 0);
      } else if ((written >> number & 1) == 0) {
        Arrays.fill(strips[number], size, size + rows, 0);
      }
    }
    inUse |= written;
    size += rows;
  }

  void append(Vector column, int rows) {
    int at = size;
    int extras =
        column instanceof BytesVector strings
            ? Math.ceilDiv(longest(strings, rows), Long.BYTES)
            : column instanceof DecimalVector ? 1 : 0;
    extend(rows, (1 << (FIRST_EXTRA + extras)) - (column.hasNulls ? 1 : 2));
    long[] main = strips[MAIN];
    switch (column) {
      case LongVector longs -> System.arraycopy(longs.values, 0, main, at, rows);
      case DoubleVector doubles -> {
        for (int row = 0; row < rows; row++) {
          main[at + row] = Double.doubleToRawLongBits(doubles.values[row]);
        }
      }
      case DecimalVector decimals -> {
        System.arraycopy(decimals.unscaled, 0, main, at, rows);
        for (int row = 0; row < rows; row++) {
          strips[FIRST_EXTRA][at + row] = decimals.scales[row];
        }
      }
      case BytesVector strings -> appendStrings(strings, at, rows, extras);
      case ObjectVector _ -> throw new IllegalArgumentException("strips cannot hold objects");
    }
    for (int row = 0; column.hasNulls && row < rows; row++) {
      strips[NULLS][at + row] = column.nulls[row] ? 1 : 0;
    }
  }

  private void appendStrings(BytesVector strings, int at, int rows, int wordCount) {
    long[] lengths = strips[MAIN];
    for (int row = 0; row < rows; row++) {
      lengths[at + row] = strings.nulls[row] ? 0 : strings.lengths[row];
    }
    for (int word = 0; word < wordCount; word++) {
      long[] words = strips[FIRST_EXTRA + word];
      int skipped = word * Long.BYTES;
      for (int row = 0; row < rows; row++) {
        int left = Math.max(0, (int) lengths[at + row] - skipped);
        words[at + row] = Words.prefix(strings.data, strings.starts[row] + skipped, left);
      }
    }
  }

  /** Replaces a vector's rows with these. */
  void restore(Vector column) {
    column.reset(size);
    long[] main = strips[MAIN];
    switch (column) {
      case LongVector longs -> System.arraycopy(main, 0, longs.values, 0, size);
      case DoubleVector doubles -> {
        for (int row = 0; row < size; row++) {
          doubles.values[row] = Double.longBitsToDouble(main[row]);
        }
      }
      case DecimalVector decimals -> {
        System.arraycopy(main, 0, decimals.unscaled, 0, size);
        for (int row = 0; row < size; row++) {
          decimals.scales[row] = (byte) strips[FIRST_EXTRA][row];
        }
      }
      case BytesVector strings -> restoreStrings(strings);
      case ObjectVector _ -> throw new IllegalArgumentException("strips cannot hold objects");
    }
    column.hasNulls = (inUse >> NULLS & 1) != 0;
    for (int row = 0; column.hasNulls && row < size; row++) {
      column.nulls[row] = strips[NULLS][row] != 0;
    }
  }

  private void restoreStrings(BytesVector strings) {
    int wordCount = Integer.bitCount(inUse >> FIRST_EXTRA);
    int stride = wordCount * Long.BYTES;
    strings.reserveBytes(stride * size + Words.SLACK);
    strings.used = stride * size;
    long[] lengths = strips[MAIN];
    for (int row = 0; row < size; row++) {
      strings.starts[row] = row * stride;
      strings.lengths[row] = (int) lengths[row];
    }
    for (int word = 0; word < wordCount; word++) {
      long[] words = strips[FIRST_EXTRA + word];
      for (int row = 0; row < size; row++) {
        Words.store(strings.data, row * stride + word * Long.BYTES, words[row]);
      }
    }
  }

  private static int longest(BytesVector strings, int rows) {
    int longest = 0;
    for (int row = 0; row < rows; row++) {
      longest = Math.max(longest, strings.lengths[row]);
    }
    return longest;
  }
}
