package io.tidemark.storage.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Reads and writes by address, unchecked. The caller must own the memory. */
public final class Native {
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final int QUAD_BYTES = 4 * Long.BYTES;

  private Native() {}

  public static long getLong(long address) {
    return ALL.get(LONG, address);
  }

  public static void putLong(long address, long value) {
    ALL.set(LONG, address, value);
  }

  public static int getInt(long address) {
    return ALL.get(ValueLayout.JAVA_INT_UNALIGNED, address);
  }

  public static void putInt(long address, int value) {
    ALL.set(ValueLayout.JAVA_INT_UNALIGNED, address, value);
  }

  /** Copies a few whole words between places that do not overlap. */
  public static void copyWords(long from, long to, int bytes) {
    if (bytes >= QUAD_BYTES && bytes <= 2 * QUAD_BYTES) {
      // Two copies that may overlap cover the usual lengths without a branch to mispredict.
      copyQuad(from, to);
      copyQuad(from + bytes - QUAD_BYTES, to + bytes - QUAD_BYTES);
    } else {
      move(from, to, bytes);
    }
  }

  /** Copies bytes between places that may overlap. */
  public static void move(long from, long to, long bytes) {
    MemorySegment.copy(ALL, from, ALL, to, bytes);
  }

  public static void load(long address, byte[] data, int at, int length) {
    MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, data, at, length);
  }

  public static void fill(long address, long bytes, byte value) {
    ALL.asSlice(address, bytes).fill(value);
  }

  private static void copyQuad(long from, long to) {
    putLong(to, getLong(from));
    putLong(to + 8, getLong(from + 8));
    putLong(to + 16, getLong(from + 16));
    putLong(to + 24, getLong(from + 24));
  }
}
