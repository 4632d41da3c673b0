package io.tidemark.dataflow.logged;

/**
 * What some calls need to know about a row, in a few words that are equal if their results are. It
 * is asked about the rows of one list in rising order.
 */
abstract sealed class Finding {
  /** Returns how many words it writes. */
  abstract int words();

  /** Turns to another list, or to one whose rows have moved. */
  abstract void reset();

  abstract void find(RowList list, int row, long[] into, int at);

  /** How many rows a frame has. */
  static final class Size extends Finding {
    private final Span span;

    Size(Span span) {
      this.span = span;
    }

    @Override
    int words() {
      return 1;
    }

    @Override
    void reset() {
      span.reset();
    }

    @Override
    void find(RowList list, int row, long[] into, int at) {
      span.find(list, row);
      into[at] = (long) span.end - span.start;
    }
  }

  /** A frame's share of some running totals. */
  static final class Totals extends Finding {
    private final Span span;
    private final int measure;
    private final int words;

    Totals(Span span, int measure, int words) {
      this.span = span;
      this.measure = measure;
      this.words = words;
    }

    @Override
    int words() {
      return words;
    }

    @Override
    void reset() {
      span.reset();
    }

    @Override
    void find(RowList list, int row, long[] into, int at) {
      span.find(list, row);
      for (int i = 0, word = measure; i < words; i++, word += Long.BYTES) {
        long before = span.isRunning ? 0 : list.get(span.start - 1, word);
        into[at + i] = list.get(span.end - 1, word) - before;
      }
    }
  }

  /** Another row, as its time and its place, which is zero if there is none. */
  abstract static sealed class Pick extends Finding {
    /** Returns the row, or a number that is not among those in use. */
    abstract long choose(RowList list, int row);

    @Override
    final int words() {
      return 2;
    }

    @Override
    final void find(RowList list, int row, long[] into, int at) {
      long chosen = choose(list, row);
      boolean exists = chosen >= list.head && chosen < list.end;
      into[at] = exists ? list.time((int) chosen) : 0;
      into[at + 1] = exists ? list.place((int) chosen) : 0;
    }
  }

  /** A frame's row with a number from 1 on, or with 0 its last. */
  static final class Numbered extends Pick {
    private final Span span;
    private final long number;

    Numbered(Span span, long number) {
      this.span = span;
      this.number = number;
    }

    @Override
    void reset() {
      span.reset();
    }

    @Override
    long choose(RowList list, int row) {
      span.find(list, row);
      long chosen = number == 0 ? span.end - 1L : span.start + number - 1;
      return chosen >= span.start && chosen < span.end ? chosen : Measures.NO_ROW;
    }
  }

  /** A frame's row with the least or the greatest value. */
  static final class Best extends Pick {
    private static final int FEW_ROWS = 8;

    private final Span span;
    private final int measure;
    private int best;

    Best(Span span, int measure) {
      this.span = span;
      this.measure = measure;
    }

    @Override
    void reset() {
      span.reset();
      best = Measures.NO_ROW;
    }

    @Override
    long choose(RowList list, int row) {
      int lastEnd = span.end;
      span.find(list, row);
      if (best >= span.start && span.end - lastEnd <= FEW_ROWS) {
        for (int added = lastEnd; added < span.end; added++) {
          best = Measures.bestWith(list, measure, best, added);
        }
      } else {
        best = Measures.best(list, measure, span.start, span.end);
      }
      return best;
    }
  }

  /** The nearest marked row, for a row without a mark. */
  static final class Match extends Pick {
    private final Reach.Matched reach;
    private long marksBefore;
    private int match;

    Match(Reach.Matched reach) {
      this.reach = reach;
    }

    @Override
    void reset() {
      marksBefore = Long.MIN_VALUE;
    }

    @Override
    long choose(RowList list, int row) {
      long marks = list.get(row, reach.marks());
      if (marks != list.get(row - 1, reach.marks())) {
        return Measures.NO_ROW;
      }
      if (marks != marksBefore) {
        marksBefore = marks;
        match = reach.looksBack() ? reach.previous(list, row) : reach.next(list, row);
      }
      return match;
    }
  }
}
