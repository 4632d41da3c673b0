package io.tidemark.storage;

import io.tidemark.types.BytesVector;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last rows of a range with a reader that only goes forwards, as segments and pins do. It
 * halves the range until its end holds few rows, so it never reads all of a long one.
 */
record Bisection(ShardReader reader, TableId table, BytesVector keys, BytesVector values) {
  /** A range with at most this many rows more than are wanted is read whole. */
  private static final int SLACK_ROWS = 32;

  /** The first key of a range that can be among the wanted, and a key after its first page. */
  private record Start(byte[] firstUseful, byte[] split) {}

  /** Appends up to so many rows, the greatest key first, and returns how many. */
  int appendLast(byte[] from, byte @Nullable [] to, int limit) {
    int end = keys.size + limit;
    while (keys.size < end) {
      Start start = appendIfFew(new KeyRange(from, to), end - keys.size);
      if (start == null) {
        break;
      }
      from = start.firstUseful;
      if (to == null || Arrays.compareUnsigned(start.split, to) < 0) {
        var _ = appendLast(start.split, to, end - keys.size);
        to = start.split;
      }
    }
    return limit - (end - keys.size);
  }

  /** Appends the last rows if one page holds the range, and otherwise tells how that starts. */
  private @Nullable Start appendIfFew(KeyRange range, int wanted) {
    BytesVector foundKeys = new BytesVector();
    BytesVector foundValues = new BytesVector();
    int asked = wanted + SLACK_ROWS;
    if (reader.scanPage(table, range, null, asked, foundKeys, foundValues)) {
      int count = foundKeys.size;
      byte[] last = foundKeys.bytes(count - 1);
      byte[] firstUseful = foundKeys.bytes(Math.max(0, count - wanted));
      if (count == asked) {
        return new Start(firstUseful, middle(last, range.to()));
      }
      // Long rows cut a page short, also where none follows them.
      BytesVector following = new BytesVector();
      if (reader.scan(table, range, last, 1, following, new BytesVector()) > 0) {
        byte[] next = following.bytes(0);
        // As fractions, a key and one that goes on with zeros have nothing between them.
        boolean goesOn = Arrays.mismatch(last, next) == last.length;
        return new Start(firstUseful, goesOn ? next : middle(last, range.to()));
      }
    }
    for (int row = foundKeys.size - 1; row >= Math.max(0, foundKeys.size - wanted); row--) {
      keys.addFrom(foundKeys, row);
      values.addFrom(foundValues, row);
    }
    return null;
  }

  /** Returns a key after the first, about halfway to the second. Both are read as fractions. */
  private static byte[] middle(byte[] low, byte @Nullable [] high) {
    int length = 1 + Math.max(low.length, high == null ? 0 : high.length);
    BigInteger one = BigInteger.ONE.shiftLeft(Byte.SIZE * length);
    BigInteger sum =
        new BigInteger(1, Arrays.copyOf(low, length))
            .add(high == null ? one : new BigInteger(1, Arrays.copyOf(high, length)));
    byte[] digits = sum.shiftRight(1).add(one).toByteArray();
    return Arrays.copyOfRange(digits, 1, digits.length);
  }
}
