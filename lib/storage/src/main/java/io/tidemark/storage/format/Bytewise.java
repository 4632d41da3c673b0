package io.tidemark.storage.format;

/**
 * {@link Long#compress} and {@link Long#expand} for whole bytes. Only the optimising compiler makes
 * one instruction of those. Without it they take over a hundred, so small workers take other ways.
 *
 * <p>A selection has all bits of each selected byte.
 */
final class Bytewise {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final boolean IS_OPTIMISED =
      !System.getProperty("java.vm.info", "").contains("emulated-client");

  private Bytewise() {}

  static long highBitsOf(long word) {
    return IS_OPTIMISED ? Long.compress(word, HIGH_BITS) : plainHighBitsOf(word);
  }

  static long compress(long word, long selection) {
    return IS_OPTIMISED ? Long.compress(word, selection) : plainCompress(word, selection);
  }

  static long expand(long packed, long selection) {
    return IS_OPTIMISED ? Long.expand(packed, selection) : plainExpand(packed, selection);
  }

  static long plainHighBitsOf(long word) {
    return ((word & HIGH_BITS) * 0x0002040810204081L) >>> 56;
  }

  static long plainCompress(long word, long selection) {
    long packed = 0;
    for (int to = 0; selection != 0; selection >>>= Byte.SIZE, word >>>= Byte.SIZE) {
      packed |= (word & 0xff & -(selection & 1)) << to;
      to += ((int) selection & 1) << 3;
    }
    return packed;
  }

  static long plainExpand(long packed, long selection) {
    long word = 0;
    for (int to = 0; selection != 0; selection >>>= Byte.SIZE, to += Byte.SIZE) {
      word |= (packed & 0xff & -(selection & 1)) << to;
      packed >>>= ((int) selection & 1) << 3;
    }
    return word;
  }
}
