package io.tidemark.storage.table;

import io.tidemark.storage.memory.Native;

/**
 * What {@link Probes} has found out about one key. Probes lie side by side off the heap, so a loop
 * over them needs one register and no check of bounds.
 *
 * <pre>
 * probe: key's length, or -1 unless it is short: 4 | hash: 4 | cell: 8 | a short key's words: 24
 * </pre>
 */
public final class Probe {
  public static final int BYTES = 40;

  static final int NOT_SHORT = -1;
  static final int HASH = 4;
  static final int CELL = 8;
  static final int WORDS = 16;

  private Probe() {}

  public static int keyLength(long probe) {
    return Native.getInt(probe);
  }

  static int hash(long probe) {
    return Native.getInt(probe + HASH);
  }

  /** Returns a readable cell, which is the key's row if it {@linkplain #isIn holds the key}. */
  public static long cell(long probe) {
    return Native.getLong(probe + CELL);
  }

  /** Tells whether the key is short, and a cell with this header holds it. */
  public static boolean isIn(long probe, long cell, long header) {
    int length = keyLength(probe);
    return Row.keyLengthIn(header) == length
        && hasWord(probe, cell, 0)
        && (length <= 8 || (hasWord(probe, cell, 8) && (length <= 16 || hasWord(probe, cell, 16))));
  }

  /** Returns how many probes lie from one up to another. */
  public static int count(long from, long to) {
    return (int) (to - from) / BYTES;
  }

  private static boolean hasWord(long probe, long cell, int offset) {
    return Native.getLong(cell + Row.HEADER_BYTES + offset)
        == Native.getLong(probe + WORDS + offset);
  }
}
