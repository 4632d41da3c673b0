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

  /** Appends up to so many rows, the greatest key first, and returns how many. */
  int appendLast(byte[] from, byte @Nullable [] to, int limit) {
    BytesVector foundKeys = new BytesVector();
    BytesVector foundValues = new BytesVector();
    int wanted = limit;
    while (wanted > 0) {
      foundKeys.clear();
      foundValues.clear();
      int count =
          reader.scan(
              table, new KeyRange(from, to), null, wanted + SLACK_ROWS, foundKeys, foundValues);
      if (count < wanted + SLACK_ROWS) {
        for (int row = count - 1; row >= 0 && wanted > 0; row--, wanted--) {
          keys.addFrom(foundKeys, row);
          values.addFrom(foundValues, row);
        }
        break;
      }
      from = foundKeys.bytes(count - wanted);
      byte[] middle = middle(foundKeys.bytes(count - 1), to);
      if (to == null || Arrays.compareUnsigned(middle, to) < 0) {
        wanted -= appendLast(middle, to, wanted);
        to = middle;
      }
    }
    return limit - wanted;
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
