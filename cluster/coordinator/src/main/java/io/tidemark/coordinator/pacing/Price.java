package io.tidemark.coordinator.pacing;

import java.util.ArrayList;
import java.util.List;

/**
 * What the last few epochs have spent on one kind of work.
 *
 * @param samples oldest first
 * @param anchor the first sample of about the present size
 * @param fixedNanos the part of an epoch's time that fewer rows did not save, when the size last
 *     changed. If it is wrong, the size changes again.
 */
record Price(List<Sample> samples, Sample anchor, double fixedNanos) {
  static final Price UNKNOWN = new Price(List.of(), new Sample(0, 0), 0);

  /** Over how many epochs all measurements are averaged. */
  static final int EPOCHS = 4;

  /** A price holds for up to so many times the rows that it was measured on. */
  static final int REACH = 8;

  /** Epochs that differ by less than this factor in size show mostly noise. */
  private static final double UNLIKE = 1.75;

  /** A fixed cost rests on only two samples, so it is trusted for fewer rows. */
  private static final int FIXED_REACH = 2;

  record Sample(double rows, double nanos) {
    boolean isUnlike(Sample other) {
      return Math.max(rows, other.rows) >= UNLIKE * Math.min(rows, other.rows);
    }

    /**
     * Returns whether an earlier one had a stall or cold code, since this did as much far sooner.
     */
    boolean refutes(Sample earlier) {
      return UNLIKE * rows > earlier.rows && 2 * UNLIKE * nanos < earlier.nanos;
    }

    /** Returns the time of no rows, on the line through both. */
    double fixedNanosBeside(Sample other) {
      double atZero = (nanos * other.rows - other.nanos * rows) / (other.rows - rows);
      return Math.clamp(atZero, 0, Math.min(nanos, other.nanos));
    }
  }

  /**
   * Returns the price after a further epoch. A far smaller one that was soon done shows mostly its
   * fixed costs, so it is taken only as proof that rows have become cheaper.
   */
  Price after(double rows, double nanos) {
    boolean isTrickle =
        rows * REACH < mostRows()
            && nanos * REACH < Allocation.AIM_NANOS
            && nanos >= rows * nanosPerRow();
    if (rows == 0 || isTrickle) {
      return this;
    }
    List<Sample> next = new ArrayList<>(samples);
    Sample last = new Sample(rows, nanos);
    next.removeIf(last::refutes);
    next.add(last);
    List<Sample> kept = next.subList(Math.max(0, next.size() - EPOCHS), next.size());
    return last.isUnlike(anchor)
        ? new Price(kept, last, last.fixedNanosBeside(anchor))
        : new Price(kept, anchor, Math.min(fixedNanos, nanos));
  }

  boolean isKnown() {
    return !samples.isEmpty();
  }

  /** Returns 0 if it is not known. */
  double nanosPerRow() {
    return isKnown()
        ? samples.stream().mapToDouble(Sample::nanos).sum()
            / samples.stream().mapToDouble(Sample::rows).sum()
        : 0;
  }

  /** Returns how many rows some time pays for. */
  long rowsIn(double nanos) {
    return nanosPerRow() == 0 ? Long.MAX_VALUE : (long) (nanos / nanosPerRow());
  }

  /** Does the same, as far as the price holds. */
  long trustedRowsIn(double nanos) {
    return Math.min(rowsIn(nanos), (long) (REACH * mostRows()));
  }

  /** Returns how many rows some time pays for, on top of the fixed cost. */
  long rowsBeyondFixedIn(double nanos) {
    if (nanos == 0 || !isKnown()) {
      return 0;
    }
    Sample last = samples.getLast();
    return (long) (last.rows * Math.min(FIXED_REACH, nanos / (last.nanos - fixedNanos)));
  }

  /**
   * Returns a floor for the next budget. Epochs that rested on one for good would never show a
   * fixed cost, so it gives way by half whenever the last ones were all alike.
   */
  int floor(int rows) {
    boolean restsOnIt =
        samples.size() == EPOCHS
            && samples.stream().noneMatch(anchor::isUnlike)
            && 4 * anchor.rows > rows;
    return restsOnIt ? (int) Math.min(rows, anchor.rows / 2) : rows;
  }

  private double mostRows() {
    return samples.stream().mapToDouble(Sample::rows).max().orElse(0);
  }
}
