package io.tidemark.connectors.marketplace;

/** The ids from 1 to a count, drawn with a Zipf skew and scrambled so that rank says nothing. */
final class SkewedIds {
  private final Zipf zipf;
  private final int count;
  private final int mask;
  private final int shift;
  private final int salt;

  SkewedIds(int count, double exponent, long salt) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    this.zipf = new Zipf(count, exponent);
    this.count = count;
    this.mask = (1 << bits) - 1;
    this.shift = bits / 2 + 1;
    this.salt = (int) salt;
  }

  /** Turns 64 random bits into an id. */
  int draw(long bits) {
    int index = zipf.rank(bits);
    // Each step permutes the numbers under the mask, so repeating them permutes those in range.
    do {
      index = (index * 0x9E3779B1 + salt) & mask;
      index ^= index >>> shift;
      index = (index * 0x85EBCA6B) & mask;
      index ^= index >>> shift;
    } while (index >= count);
    return index + 1;
  }
}
