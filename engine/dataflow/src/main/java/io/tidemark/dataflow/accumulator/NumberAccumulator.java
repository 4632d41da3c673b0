package io.tidemark.dataflow.accumulator;

/** An accumulator whose group is usually empty, or one number of a long's digits and a scale. */
abstract class NumberAccumulator extends Accumulator {
  /** The scale of an empty group. */
  static final int NO_NUMBER = -1;

  /** The scale of a group that needs more than a long. */
  static final int WIDE_NUMBER = Byte.MAX_VALUE;

  abstract int scaleOf(int group);

  /** Returns the digits of a group that is neither empty nor wide. */
  abstract long digitsOf(int group);

  /** Adds the number that so many rows came to. */
  abstract void addNumber(int group, long digits, int scale, long rowCount);
}
