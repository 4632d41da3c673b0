package io.tidemark.storage.segment;

import io.tidemark.storage.memory.WordArray;

/**
 * Tells which keys a table surely lacks in a segment: a Bloom filter with one word for each key.
 */
final class BloomFilter {
  private static final int MAX_PROBES = 6;
  private static final double PROBES_PER_BIT = 0.55;
  private static final long MIX = 0x9e3779b97f4a7c15L;

  private final int length;
  private final int probes;

  /** Lays out a filter. With no bits it rules nothing out. */
  BloomFilter(long keys, double bitsPerKey) {
    length = (int) Math.ceil(keys * bitsPerKey / Long.SIZE);
    probes = Math.clamp(Math.round(bitsPerKey * PROBES_PER_BIT), 1, MAX_PROBES);
  }

  /** Returns how many words it takes. */
  int length() {
    return length;
  }

  void add(WordArray words, int hash) {
    if (length > 0) {
      words.set(wordOf(hash), words.get(wordOf(hash)) | bitsOf(hash));
    }
  }

  boolean mayHold(WordArray words, int hash) {
    return length == 0 || (bitsOf(hash) & ~words.get(wordOf(hash))) == 0;
  }

  private int wordOf(int hash) {
    return (int) (((long) hash * length) >>> 31);
  }

  private long bitsOf(int hash) {
    long mixed = hash * MIX;
    mixed = (mixed ^ (mixed >>> 32)) * MIX;
    long bits = 0;
    for (int i = 1; i <= probes; i++) {
      bits |= 1L << (mixed >>> (Long.SIZE - 6 * i));
    }
    return bits;
  }
}
