package io.tidemark.storage.format;

import java.util.Arrays;

/**
 * A value, written as stretches of the old one with new bytes between them. Unlike a {@link Patch},
 * that stays short if bytes are inserted or removed, and does not grow with the value's length.
 *
 * <pre>
 * splices: splice..., until they make up the value's length
 * splice:  number of new bytes | those | where a stretch of the old value starts | its length
 * </pre>
 */
public final class Splices {
  /** Shorter stretches are not looked for. */
  private static final int MATCH_BYTES = 2 * Long.BYTES;

  /** Only every so many places of the old value are remembered. */
  private static final int STRIDE = 4;

  private static final int SLOT_BITS = 10;
  private static final long MIX = 0x9E3779B97F4A7C15L;

  private Splices() {}

  /** Writes how the bytes between two positions can be made from an old value. */
  public static void write(Output out, byte[] old, byte[] data, int from, int to) {
    int head = commonStart(old, 0, data, from, to);
    int tail = commonEnd(old, head, old.length, data, from + head, to);
    int done = writeOne(out, data, from, from, 0, head);
    int end = to - tail;
    if (end - done >= MATCH_BYTES && old.length - tail - head >= MATCH_BYTES) {
      int[] places = new int[1 << SLOT_BITS];
      for (int place = head; place + MATCH_BYTES <= old.length - tail; place += STRIDE) {
        places[slotOf(old, place)] = place;
      }
      for (int at = done; at + MATCH_BYTES <= end; at = Math.max(at + 1, done)) {
        int place = places[slotOf(data, at)];
        if (NativeWords.readWithin(old, place) == NativeWords.readWithin(data, at)) {
          int after = commonStart(old, place, data, at, end);
          if (after >= MATCH_BYTES) {
            int before = commonEnd(old, 0, place, data, done, at);
            done = writeOne(out, data, done, at - before, place - before, before + after);
          }
        }
      }
    }
    var _ = writeOne(out, data, done, end, old.length - tail, tail);
  }

  /** Writes a splice unless it is empty, and returns the position up to which all is written. */
  private static int writeOne(Output out, byte[] data, int from, int to, int place, int length) {
    if (from < to || length > 0) {
      out.bytes(data, from, to - from).number(place).number(length);
    }
    return to + length;
  }

  private static int slotOf(byte[] data, int at) {
    long mixed =
        (NativeWords.readWithin(data, at) * MIX + NativeWords.readWithin(data, at + Long.BYTES))
            * MIX;
    return (int) (mixed >>> (Long.SIZE - SLOT_BITS));
  }

  private static int commonStart(byte[] old, int place, byte[] data, int from, int to) {
    int common = Arrays.mismatch(old, place, old.length, data, from, to);
    return common < 0 ? to - from : common;
  }

  private static int commonEnd(byte[] old, int oldFrom, int oldTo, byte[] data, int from, int to) {
    int most = Math.min(oldTo - oldFrom, to - from);
    int common = 0;
    while (common + Long.BYTES <= most
        && NativeWords.readWithin(old, oldTo - common - Long.BYTES)
            == NativeWords.readWithin(data, to - common - Long.BYTES)) {
      common += Long.BYTES;
    }
    while (common < most && old[oldTo - common - 1] == data[to - common - 1]) {
      common++;
    }
    return common;
  }

  /** Returns the value of some length that {@link #write} was given. */
  public static byte[] read(Input in, byte[] old, int length) {
    byte[] value = new byte[length];
    for (int done = 0; done < length; ) {
      int added = in.smallNumber();
      System.arraycopy(in.data, in.at, value, done, added);
      in.at += added;
      int place = in.smallNumber();
      int copied = in.smallNumber();
      System.arraycopy(old, place, value, done + added, copied);
      done += added + copied;
    }
    return value;
  }

  public static void skip(Input in, int length) {
    for (int done = 0; done < length; ) {
      int added = in.smallNumber();
      in.at += added;
      var _ = in.number();
      done += added + in.smallNumber();
    }
  }
}
