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
    return write(data, at, strings.data, strings.starts[row], strings.lengths[row], weight);
  }

  static int write(byte[] data, int at, byte[] string, int from, int length, long weight) {
    int start = Varints.write(data, Varints.write(data, at, weight), length);
    System.arraycopy(string, from, data, start, length);
    return start + length;
  }

  /** Takes one entry. */
  interface Visitor {
    void accept(int start, int length, long weight);
  }

  /** Visits the entries in a range, and returns the sum of their weights. */
  static long forEach(byte[] data, int from, int to, Visitor visitor) {
    long sum = 0;
    int at = from;
    while (at < to) {
      long weight = Varints.read(data, at);
      int lengthAt = Varints.skip(data, at);
      int start = Varints.skip(data, lengthAt);
      at = start + (int) Varints.read(data, lengthAt);
      visitor.accept(start, at - start, weight);
      sum += weight;
    }
    return sum;
  }

  /** Adds the entries in a range, times the sign, and returns the sum of their own weights. */
  static long addTo(WeightSums tally, int sign, byte[] data, int from, int to) {
    return forEach(
        data, from, to, (start, length, weight) -> tally.add(data, start, length, sign * weight));
  }
}
