package io.tidemark.dataflow.bytes;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.types.BytesVector;
import java.util.Objects;

/**
 * Works on byte strings eight bytes at a time. Keys and states are mostly shorter than 32 bytes,
 * for which the JDK's array routines spend more on their set-up than on the bytes.
 */
public final class Words {
  /** How many bytes past its end {@link #copy} may overwrite. */
  public static final int SLACK = 2 * Long.BYTES;

  private Words() {}

  /** Reads a little-endian word, with zeros for any bytes past the end of the array. */
  public static long load(byte[] data, int at) {
    return NativeWords.read(data, at);
  }

  /** Reads a word that lies wholly in the array. */
  public static long loadWithin(byte[] data, int at) {
    return NativeWords.readWithin(data, at);
  }

  public static void store(byte[] data, int at, long word) {
    NativeWords.write(data, at, word);
  }

  /** Fails unless the array has a word at each of so many places that lie a stride apart. */
  public static void checkStrided(byte[] data, int first, int count, int stride) {
    if (count > 0) {
      Objects.checkFromIndexSize(first, (count - 1L) * stride + Long.BYTES, data.length);
    }
  }

  /** Keeps the first 0 to 8 bytes. It shifts twice because Java takes a shift by 64 for none. */
  private static long lowBytes(long word, int count) {
    return word & ~(-1L << (4 * count) << (4 * count));
  }

  /** Reads the first word of a slice, padded with zeros. */
  public static long prefix(byte[] data, int at, int length) {
    return lowBytes(load(data, at), Math.min(length, Long.BYTES));
  }

  /** Returns the first word of a slice as a number that sorts as its bytes do. */
  public static long sortable(byte[] data, int at, int length) {
    return Long.reverseBytes(prefix(data, at, length)) ^ Long.MIN_VALUE;
  }

  public static boolean equal(byte[] left, int leftAt, byte[] right, int rightAt, int length) {
    int done = 0;
    for (; length - done > Long.BYTES; done += Long.BYTES) {
      if (load(left, leftAt + done) != load(right, rightAt + done)) {
        return false;
      }
    }
    return lowBytes(load(left, leftAt + done) ^ load(right, rightAt + done), length - done) == 0;
  }

  /** Appends a string made of one row of {@code heads} and then a slice. */
  public static void appendJoined(
      BytesVector out, BytesVector heads, int row, byte[] tail, int tailAt, int tailLength) {
    int headLength = heads.lengths[row];
    out.reserveBytes(headLength + tailLength + SLACK);
    copy(heads.data, heads.starts[row], out.data, out.used, headLength);
    copy(tail, tailAt, out.data, out.used + headLength, tailLength);
    out.addWritten(headLength + tailLength);
  }

  /** Copies a slice to a place that is followed by {@link #SLACK} unused bytes. */
  public static void copy(byte[] from, int fromAt, byte[] to, int toAt, int length) {
    if (length <= SLACK) {
      store(to, toAt, load(from, fromAt));
      store(to, toAt + Long.BYTES, load(from, fromAt + Long.BYTES));
    } else {
      System.arraycopy(from, fromAt, to, toAt, length);
    }
  }
}
