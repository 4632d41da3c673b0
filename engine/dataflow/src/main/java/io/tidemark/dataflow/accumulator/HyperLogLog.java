package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Words;

/**
 * The arithmetic of a HyperLogLog sketch, with a standard error of 0.81%. It is a stored format.
 */
final class HyperLogLog {
  private static final int INDEX_BITS = 14;
  private static final int MAX_RANK = Long.SIZE - INDEX_BITS + 1;
  private static final long HIGH_BITS = 0x8080808080808080L;
  static final int REGISTERS = 1 << INDEX_BITS;

  private HyperLogLog() {}

  static int registerOf(long hash) {
    return (int) (hash >>> (Long.SIZE - INDEX_BITS));
  }

  static void add(byte[] registers, long hash) {
    int rank = Math.min(MAX_RANK, Long.numberOfLeadingZeros(hash << INDEX_BITS) + 1);
    registers[registerOf(hash)] = (byte) Math.max(registers[registerOf(hash)], rank);
  }

  /** Ranks are below 128, so each byte's top bit can take the comparison of a word's eight. */
  static void addAll(byte[] registers, byte[] others) {
    for (int at = 0; at < REGISTERS; at += Long.BYTES) {
      long own = Words.loadWithin(registers, at);
      long other = Words.loadWithin(others, at);
      long keeps = ((((own | HIGH_BITS) - other) & HIGH_BITS) >>> 7) * 0xff;
      Words.store(registers, at, (own & keeps) | (other & ~keeps));
    }
  }

  /**
   * This is the estimator of Ertl's "New cardinality estimation algorithms for HyperLogLog
   * sketches", which needs no table of biases. Some register must be set.
   */
  static long estimate(byte[] registers) {
    int[] withRank = new int[MAX_RANK + 1];
    for (byte rank : registers) {
      withRank[rank]++;
    }
    double sum = 0;
    for (int rank = MAX_RANK; rank > 0; rank--) {
      sum = (sum + withRank[rank]) / 2;
    }
    double power = (double) withRank[0] / REGISTERS;
    double ofEmpty = power;
    for (int doublings = 0; doublings < 2 * INDEX_BITS; doublings++) {
      power *= power;
      ofEmpty += Math.scalb(power, doublings);
    }
    return Math.round(REGISTERS / (2 * StrictMath.log(2)) / (sum / REGISTERS + ofEmpty));
  }
}
