package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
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
    /** One for any row. */
    ROWS(1),
    /** One for a row of an as-of join's right side. */
    MARKS(1),
    /** One unless the value is NULL. */
    COUNT(1),
    /** That, and the value's two halves. No frame has enough rows to overflow their totals. */
    SUM(3),
    /** A number that is greatest for the best value, and how far back the best row lies. */
    MIN(2),
    MAX(2);

    private final int words;

    Kind(int words) {
      this.words = words;
    }
  }

  /**
   * One measure of one column.
   *
   * @param bits how many bits a running sum may have. Some are left for the rows of one block.
   */
  record Measure(Kind kind, int column, int word, int bits) {
    int offset() {
      return offsetOf(word);
    }

    /** Appends a count or a sum up to a row, or NULL if that has no terms. */
    void appendTotal(RowList list, int row, int[] scales, DecimalVector out) {
      long count = list.get(row, offset());
      if (count == 0) {
        out.addNull();
      } else if (kind == Kind.SUM) {
        out.add(0, 0);
        long low = list.get(row, offset() + LOW);
        setSum(out, out.size - 1, low, list.get(row, offset() + HIGH), scales[column]);
      } else {
        out.add(count, 0);
      }
    }

    /** Adds such a total to all slots of a list, and returns whether it could. */
    boolean addTotal(RowList list, DecimalVector totals, int row, int[] scales) {
      if (kind != Kind.SUM) {
        addToAll(list, offset(), totals.unscaled[row]);
        return true;
      }
      BigDecimal sum = totals.getOrStandIn(row);
      BigInteger digits = sum.unscaledValue();
      if (!totals.isFinite(row)
          || !fitsScale(scales, column, sum.scale())
          || digits.bitLength() > bits) {
        return false;
      }
      addToAll(list, offset(), 1);
      addToAll(list, offset() + LOW, digits.longValue() & LOW_HALF);
      addToAll(list, offset() + HIGH, digits.shiftRight(Integer.SIZE).longValue());
      return true;
    }
  }

  private static final int LOW = Long.BYTES;
  private static final int HIGH = 2 * Long.BYTES;
  private static final long LOW_HALF = 0xffffffffL;

  /** An extreme's second word has this bit unless the row's own value is NULL. */
  private static final long HAS_VALUE = 1;

  /** Its other bits are this if all rows that it covers are NULL. */
  private static final long NO_BEST = -2;

  private final List<Measure> measures = new ArrayList<>();
  private final List<Measure> running = new ArrayList<>();
  private final BitSet columns = new BitSet();
  private int[] totals = {};
  private int[] extremes = {};
  private int words;

  /** Returns where a measure starts in a slot. */
  int add(Kind kind, int column) {
    return add(kind, column, 0).offset();
  }

  /** Does the same for one whose total is read from a partition's first row on. */
  int addRunning(Kind kind, int column, int bits) {
    Measure known = add(kind, column, bits);
    if (running.stream().noneMatch(other -> other.word == known.word)) {
      running.add(new Measure(kind, column, known.word, bits));
    }
    return known.offset();
  }

  /** Returns those, of which the first counts all rows. */
  List<Measure> running() {
    return running;
  }

  private Measure add(Kind kind, int column, int bits) {
    for (Measure known : measures) {
      if (known.kind == kind && known.column == column) {
        return known;
      }
    }
    measures.add(new Measure(kind, column, words, bits));
    if (kind != Kind.MARKS && kind != Kind.ROWS) {
      columns.set(column);
    }
    if (kind == Kind.MIN || kind == Kind.MAX) {
      extremes = with(extremes, offsetOf(words));
    } else {
      for (int word = words; word < words + kind.words; word++) {
        totals = with(totals, offsetOf(word));
      }
    }
    words += kind.words;
    return measures.getLast();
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
        if (measure.kind == Kind.MARKS || measure.kind == Kind.ROWS) {
          terms[at] = measure.kind == Kind.ROWS || marks[row] ? 1 : 0;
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
    if (exists
        && values instanceof DecimalVector numbers
        && !fitsScale(scales, measure.column, numbers.scales[row])) {
      return false;
    }
    long value = exists ? numberOf(values, row) : 0;
    if (measure.kind == Kind.SUM) {
      terms[at] = exists ? 1 : 0;
      terms[at + 1] = value & LOW_HALF;
      terms[at + 2] = value >> Integer.SIZE;
    } else {
      terms[at] = measure.kind == Kind.MAX ? value : ~value;
      terms[at + 1] = exists ? HAS_VALUE : 0;
    }
    return true;
  }

  private static boolean fitsScale(int[] scales, int column, int scale) {
    if (scale < 0 || scale > DecimalVector.MAX_COMPACT_SCALE) {
      return false;
    }
    scales[column] = scales[column] == NO_SCALE ? scale : scales[column];
    return scales[column] == scale;
  }

  /** Returns a sum that fits a long, given the totals of its halves. */
  static long sumOf(long low, long high) {
    return (high << Integer.SIZE) + low;
  }

  /** Sets a row to any sum. Its scale is {@link #NO_SCALE} if it is one of integers. */
  static void setSum(DecimalVector out, int row, long low, long high, int scale) {
    long upper = high + (low >>> Integer.SIZE);
    if (upper == (int) upper) {
      out.set(row, sumOf(low, high), Math.max(0, scale));
    } else {
      BigInteger sum =
          BigInteger.valueOf(upper).shiftLeft(Integer.SIZE).or(BigInteger.valueOf(low & LOW_HALF));
      out.set(row, new BigDecimal(sum, Math.max(0, scale)));
    }
  }

  private static void addToAll(RowList list, int word, long term) {
    for (int row = list.head - 1; row < list.end; row++) {
      list.set(row, word, list.get(row, word) + term);
    }
  }

  /** Returns whether a list has dropped rows that its running totals count. */
  boolean hasCarry(RowList list) {
    return !running.isEmpty() && list.get(list.head - 1, running.getFirst().offset()) > 0;
  }

  /** Keeps the low halves of running sums small, and returns whether those have room to grow. */
  boolean rebase(RowList list) {
    boolean haveRoom = true;
    for (int i = 0; i < running.size(); i++) {
      Measure sum = running.get(i);
      if (sum.kind == Kind.SUM) {
        long excess = list.get(list.head - 1, sum.offset() + LOW) >>> Integer.SIZE;
        addToAll(list, sum.offset() + LOW, -(excess << Integer.SIZE));
        addToAll(list, sum.offset() + HIGH, excess);
        long high = list.get(list.head - 1, sum.offset() + HIGH);
        haveRoom &= (high ^ (high >> 63)) >> (sum.bits - Integer.SIZE) == 0;
      }
    }
    return haveRoom;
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
