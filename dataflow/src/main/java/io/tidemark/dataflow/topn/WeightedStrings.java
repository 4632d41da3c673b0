package io.tidemark.dataflow.topn;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;

/** Lays out many strings in one stored value, each as its weight, its length and its bytes. */
final class WeightedStrings {
  /** The most bytes that an entry takes besides its string. */
  static final int OVERHEAD = 2 * Varints.MAX_BYTES;

  private WeightedStrings() {}

  /** Returns the position after the entry. */
  static int write(byte[] data, int at, BytesVector strings, int row, long weight) {
    int start = Varints.write(data, Varints.write(data, at, weight), strings.lengths[row]);
    System.arraycopy(strings.data, strings.starts[row], data, start, strings.lengths[row]);
    return start + strings.lengths[row];
  }

  /** Adds the entries in a range, times the sign, and returns the sum of their own weights. */
  static long addTo(Tally tally, int sign, byte[] data, int from, int to) {
    long sum = 0;
    int at = from;
    while (at < to) {
      long weight = Varints.read(data, at);
      int lengthAt = Varints.skip(data, at);
      int start = Varints.skip(data, lengthAt);
      at = start + (int) Varints.read(data, lengthAt);
      tally.add(data, start, at - start, sign * weight);
      sum += weight;
    }
    return sum;
  }
}
