package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;

/**
 * One column as a few strips of longs: its NULLs, its numbers, and then their scales. A string's
 * number is its length and first seven bytes, and further strips hold the rest.
 */
final class Strips {
  static final int MAX_COUNT = 8;

  private static final int NULLS = 0;
  private static final int MAIN = 1;
  private static final int FIRST_EXTRA = 2;
  private static final int HEAD_BYTES = Long.BYTES - 1;
  private static final int MAX_STRING_BYTES = HEAD_BYTES + (MAX_COUNT - FIRST_EXTRA) * Long.BYTES;

  private final long[][] strips = new long[MAX_COUNT][0];

  /** The main strip: the column's own array, if it has one of longs. */
  private long[] main = {};

  private int[] lengths = {};
  private int inUse;

  /** Returns a bit for each strip that is in use. */
  int inUse() {
    return inUse;
  }

  long[] strip(int number) {
    return number == MAIN ? main : strips[number];
  }

  /**
   * Becomes a column's first rows and returns true, unless strips cannot hold them.
   *
   * @param required strips to have in use in any case
   */
  boolean split(Vector column, int rows, int required) {
    use(column, rows, required | 1 << MAIN | (column.hasNulls ? 1 << NULLS : 0));
    boolean fits =
        switch (column) {
          case LongVector _ -> true;
          case DoubleVector doubles -> {
            for (int row = 0; row < rows; row++) {
              main[row] = Double.doubleToRawLongBits(doubles.values[row]);
            }
            yield true;
          }
          case DecimalVector decimals -> splitScales(decimals.scales, rows);
          case BytesVector strings -> splitStrings(strings, rows);
          case ObjectVector _ -> false;
        };
    if ((inUse >> NULLS & 1) != 0) {
      long[] nulls = strips[NULLS];
      for (int row = 0; row < rows; row++) {
        nulls[row] = column.nulls[row] ? 1 : 0;
      }
    }
    return fits;
  }

  private boolean splitScales(byte[] scales, int rows) {
    long[] strip = add(FIRST_EXTRA, rows);
    int signs = 0;
    for (int row = 0; row < rows; row++) {
      strip[row] = scales[row];
      signs |= scales[row];
    }
    return signs >= 0;
  }

  private boolean splitStrings(BytesVector strings, int rows) {
    long[] heads = main;
    byte[] data = strings.data;
    int[] starts = strings.starts;
    int[] lengths = strings.hasNulls ? presentLengths(strings, rows) : strings.lengths;
    int longest = splitHeads(data, starts, lengths, rows, heads);
    if (longest > MAX_STRING_BYTES) {
      return false;
    }
    int wordCount = Math.max(wordCount(), Math.ceilDiv(longest - HEAD_BYTES, Long.BYTES));
    for (int word = 0; word < wordCount; word++) {
      long[] words = add(FIRST_EXTRA + word, rows);
      int skipped = HEAD_BYTES + word * Long.BYTES;
      splitWords(data, starts, lengths, rows, skipped, words);
    }
    return true;
  }

  /** Returns the greatest length, or less than a word if all are. */
  private static int splitHeads(byte[] data, int[] starts, int[] lengths, int rows, long[] heads) {
    int longest = 0;
    for (int row = 0; row < rows; row++) {
      int length = lengths[row];
      long word = Words.load(data, starts[row]);
      if (length <= HEAD_BYTES) {
        word &= ~(-1L << (Byte.SIZE * length));
      } else {
        longest = Math.max(longest, length);
      }
      heads[row] = word << Byte.SIZE | length;
    }
    return longest;
  }

  private static void splitWords(
      byte[] data, int[] starts, int[] lengths, int rows, int skipped, long[] words) {
    for (int row = 0; row < rows; row++) {
      words[row] = Words.prefix(data, starts[row] + skipped, Math.max(0, lengths[row] - skipped));
    }
  }

  private int[] presentLengths(BytesVector strings, int rows) {
    lengths = Scratch.atLeast(lengths, rows);
    for (int row = 0; row < rows; row++) {
      lengths[row] = strings.nulls[row] ? 0 : strings.lengths[row];
    }
    return lengths;
  }

  /** Gives a column this many rows. The caller fills the strips, and then calls {@link #join}. */
  void beginJoin(Vector column, int rows, int filled) {
    column.reset(rows);
    use(column, rows, filled);
  }

  void join(Vector column) {
    int rows = column.size;
    switch (column) {
      case LongVector _ -> {}
      case DoubleVector doubles -> {
        for (int row = 0; row < rows; row++) {
          doubles.values[row] = Double.longBitsToDouble(main[row]);
        }
      }
      case DecimalVector decimals -> {
        long[] scales = strips[FIRST_EXTRA];
        for (int row = 0; row < rows; row++) {
          decimals.scales[row] = (byte) scales[row];
        }
      }
      case BytesVector strings -> joinStrings(strings, rows);
      case ObjectVector _ -> throw new IllegalArgumentException("strips cannot hold objects");
    }
    column.hasNulls = (inUse >> NULLS & 1) != 0;
    if (column.hasNulls) {
      long[] nulls = strips[NULLS];
      for (int row = 0; row < rows; row++) {
        column.nulls[row] = nulls[row] != 0;
      }
    }
  }

  private void joinStrings(BytesVector strings, int rows) {
    int wordCount = wordCount();
    int stride = (1 + wordCount) * Long.BYTES;
    strings.reserveBytes(stride * rows + Words.SLACK);
    strings.used = stride * rows;
    byte[] data = strings.data;
    int[] starts = strings.starts;
    int[] lengths = strings.lengths;
    long[] heads = main;
    Words.checkStrided(data, 0, rows, stride);
    for (int row = 0, at = 0; row < rows; row++, at += stride) {
      Native.putLong(data, at, heads[row]);
      starts[row] = at + 1;
      lengths[row] = (int) heads[row] & 0xff;
    }
    for (int word = 0; word < wordCount; word++) {
      long[] words = strips[FIRST_EXTRA + word];
      for (int row = 0, at = (1 + word) * Long.BYTES; row < rows; row++, at += stride) {
        Words.store(data, at, words[row]);
      }
    }
  }

  private int wordCount() {
    return Integer.bitCount(inUse >> FIRST_EXTRA);
  }

  private void use(Vector column, int rows, int numbers) {
    inUse = numbers;
    for (int left = numbers & ~(1 << MAIN); left != 0; left &= left - 1) {
      var _ = add(Integer.numberOfTrailingZeros(left), rows);
    }
    main =
        switch (column) {
          case LongVector longs -> longs.values;
          case DecimalVector decimals -> decimals.unscaled;
          default -> add(MAIN, rows);
        };
  }

  private long[] add(int number, int rows) {
    inUse |= 1 << number;
    if (strips[number].length < rows) {
      strips[number] = Scratch.atLeast(strips[number], rows);
    }
    return strips[number];
  }
}
