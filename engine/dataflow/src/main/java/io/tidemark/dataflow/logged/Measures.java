package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The words in each slot of a {@link RowList} by which a frame of any width is summed up in a few
 * steps. Counts and sums are running totals. Extremes are a Fenwick tree: row {@code r} knows the
 * best of the last {@code lowestOneBit(r + 1)} rows up to it.
 */
final class Measures {
  static final int NO_SCALE = -1;
  static final int NO_ROW = -1;

  /** What a measure takes from each row, and in how many words. */
  enum Kind {
    /** One for a row of an as-of join's right side. */
    MARKS(1),
    /** One unless the value is NULL. */
    COUNT(1),
    /** That, and the value's two halves. No list has enough rows to overflow their totals. */
    SUM(3),
    /** A number that is greatest for the best value, and how far back the best row lies. */
    MIN(2),
    MAX(2);

    private final int words;

    Kind(int words) {
      this.words = words;
    }
  }

  private record Measure(Kind kind, int column, int word) {}

  /** An extreme's second word has this bit unless the row's own value is NULL. */
  private static final long HAS_VALUE = 1;

  /** Its other bits are this if all rows that it covers are NULL. */
  private static final long NO_BEST = -2;

  private final List<Measure> measures = new ArrayList<>();
  private final BitSet columns = new BitSet();
  private int[] totals = {};
  private int[] extremes = {};
  private int words;

  /** Returns where a measure starts in a slot. */
  int add(Kind kind, int column) {
    for (Measure known : measures) {
      if (known.kind == kind && known.column == column) {
        return offsetOf(known.word);
      }
    }
    measures.add(new Measure(kind, column, words));
    columns.set(column, columns.get(column) || kind != Kind.MARKS);
    if (kind == Kind.MIN || kind == Kind.MAX) {
      extremes = with(extremes, offsetOf(words));
    } else {
      for (int word = words; word < words + kind.words; word++) {
        totals = with(totals, offsetOf(word));
      }
    }
    words += kind.words;
    return offsetOf(words - kind.words);
  }

  private static int[] with(int[] offsets, int last) {
    int[] more = Arrays.copyOf(offsets, offsets.length + 1);
    more[offsets.length] = last;
    return more;
  }

  private static int offsetOf(int word) {
    return RowList.MEASURES + Long.BYTES * word;
  }

  int words() {
    return words;
  }

  /**
   * Works out each row's terms, and returns whether all have some. A numeric has none if it is no
   * long, or if its scale is not that of the others.
   *
   * @param scales by column, the scale of an index's numerics, which the first one sets
   */
  boolean read(
      RowFormat format, BytesVector rows, int[] all, boolean[] marks, int[] scales, long[] terms) {
    Vector[] values =
        columns.isEmpty() ? new Vector[0] : format.decodeWhole(rows, all, rows.size, columns);
    for (Measure measure : measures) {
      for (int row = 0, at = measure.word; row < rows.size; row++, at += words) {
        if (measure.kind == Kind.MARKS) {
          terms[at] = marks[row] ? 1 : 0;
        } else if (!read(measure, values[measure.column], row, scales, terms, at)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean read(
      Measure measure, Vector values, int row, int[] scales, long[] terms, int at) {
    boolean exists = !values.isNull(row);
    if (measure.kind == Kind.COUNT) {
      terms[at] = exists ? 1 : 0;
      return true;
    }
    if (exists && values instanceof DecimalVector numbers) {
      if (scales[measure.column] == NO_SCALE) {
        scales[measure.column] = numbers.scales[row];
      }
      if (numbers.scales[row] < 0 || numbers.scales[row] != scales[measure.column]) {
        return false;
      }
    }
    long value = exists ? numberOf(values, row) : 0;
    if (measure.kind == Kind.SUM) {
      terms[at] = exists ? 1 : 0;
      terms[at + 1] = value & 0xffffffffL;
      terms[at + 2] = value >> Integer.SIZE;
    } else {
      terms[at] = measure.kind == Kind.MAX ? value : ~value;
      terms[at + 1] = exists ? HAS_VALUE : 0;
    }
    return true;
  }

  private static long numberOf(Vector values, int row) {
    if (values instanceof DoubleVector floats) {
      long bits = Double.doubleToLongBits(floats.values[row] + 0.0);
      return bits ^ ((bits >> 63) & Long.MAX_VALUE);
    }
    return values instanceof DecimalVector numbers
        ? numbers.unscaled[row]
        : ((LongVector) values).values[row];
  }

  /** Gives a slot the terms of a row. */
  void write(RowList list, int slot, long[] terms, int row) {
    for (int word = 0; word < words; word++) {
      list.set(slot, offsetOf(word), terms[row * words + word]);
    }
  }

  /** Leaves the rows from one on with only their own terms, so that they can be rearranged. */
  void takeApart(RowList list, int from) {
    for (int word : totals) {
      for (int row = list.end - 1; row >= from; row--) {
        list.set(row, word, list.get(row, word) - list.get(row - 1, word));
      }
    }
  }

  /** Undoes that. */
  void sumUp(RowList list, int from) {
    for (int word : totals) {
      long total = list.get(from - 1, word);
      for (int row = from; row < list.end; row++) {
        total += list.get(row, word);
        list.set(row, word, total);
      }
    }
    rank(list, from);
  }

  /** Works out the extremes from a row on, which change whenever the rows' numbers do. */
  void rank(RowList list, int from) {
    for (int word : extremes) {
      for (int row = from; row < list.end; row++) {
        long own = list.get(row, word + Long.BYTES) & HAS_VALUE;
        int first = row + 1 - Integer.lowestOneBit(row + 1);
        // No frame has all of a range that starts before the head.
        int best = first < list.head ? NO_ROW : best(list, word, first, row);
        best = own == 0 ? best : better(list, word, row, best);
        list.set(row, word + Long.BYTES, own | (best == NO_ROW ? NO_BEST : 2L * (row - best)));
      }
    }
  }

  /** Returns the last row of a range that has its best value, or {@link #NO_ROW}. */
  static int best(RowList list, int word, int from, int to) {
    int best = NO_ROW;
    for (int row = to - 1; row >= from; ) {
      long link = list.get(row, word + Long.BYTES);
      int covered = Integer.lowestOneBit(row + 1);
      if (row + 1 - covered >= from) {
        best = link < 0 ? best : better(list, word, best, row - (int) (link >> 1));
        row -= covered;
      } else {
        best = (link & HAS_VALUE) == 0 ? best : better(list, word, best, row);
        row--;
      }
    }
    return best;
  }

  /** Adds to a range's best row the row that follows the range. */
  static int bestWith(RowList list, int word, int best, int row) {
    return (list.get(row, word + Long.BYTES) & HAS_VALUE) == 0
        ? best
        : better(list, word, row, best);
  }

  private static int better(RowList list, int word, int later, int earlier) {
    if (later == NO_ROW || earlier == NO_ROW) {
      return Math.max(later, earlier);
    }
    return list.get(earlier, word) > list.get(later, word) ? earlier : later;
  }
}
