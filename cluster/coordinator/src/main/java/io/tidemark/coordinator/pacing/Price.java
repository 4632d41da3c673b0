package io.tidemark.coordinator.pacing;

import java.util.ArrayList;
import java.util.List;

/**
 * What the last few epochs have spent on one kind of work.
 *
 * @param samples oldest first
 */
record Price(List<Sample> samples) {
  static final Price UNKNOWN = new Price(List.of());

  /** Over how many epochs all measurements are averaged. */
  static final int EPOCHS = 4;

  /** A price holds for up to so many times the rows that it was measured on. */
  static final int REACH = 8;

  record Sample(double rows, double nanos) {}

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
    next.add(new Sample(rows, nanos));
    return new Price(next.subList(Math.max(0, next.size() - EPOCHS), next.size()));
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

  private double mostRows() {
    return samples.stream().mapToDouble(Sample::rows).max().orElse(0);
  }
}
