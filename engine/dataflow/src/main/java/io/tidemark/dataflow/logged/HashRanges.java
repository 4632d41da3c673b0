package io.tidemark.dataflow.logged;

import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Gathers a log's rows by the range of their partitions' hashes, and hands each range over when it
 * is full. In the order in which they came, each row would miss the cache twice and move its list.
 * Now a partition gets many at once, and the cells and lists of a range lie together.
 */
final class HashRanges {
  private static final int BITS = 6;
  private static final int RANGE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 13, 4 << 10, 96 << 10);

  private final BytesVector[] ranges = new BytesVector[1 << BITS];
  private final Predicate<BytesVector> taker;
  private boolean isRefused;

  /** The taker returns whether it could take the rows. */
  HashRanges(Predicate<BytesVector> taker) {
    this.taker = taker;
    Arrays.setAll(ranges, _ -> new BytesVector());
  }

  /** Returns where the next row goes whose key starts in some bytes. */
  BytesVector of(byte[] data, int at, int keyLength) {
    BytesVector range = ranges[Cells.hashOf(data, at, keyLength) >>> (Integer.SIZE - BITS)];
    if (range.used > RANGE_BYTES) {
      handOver(range);
    }
    return range;
  }

  /** Hands over a range that has rows, and returns whether there was one. */
  boolean handOverAny() {
    for (BytesVector range : ranges) {
      if (range.size > 0) {
        handOver(range);
        return true;
      }
    }
    return false;
  }

  /** Hands over what is left, and returns whether all rows were taken. */
  boolean finish() {
    for (BytesVector range : ranges) {
      handOver(range);
    }
    return !isRefused;
  }

  boolean isRefused() {
    return isRefused;
  }

  private void handOver(BytesVector range) {
    isRefused = isRefused || (range.size > 0 && !taker.test(range));
    range.clear();
  }
}
