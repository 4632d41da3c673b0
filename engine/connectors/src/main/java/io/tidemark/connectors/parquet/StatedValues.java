package io.tidemark.connectors.parquet;

import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.io.IOException;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;

/**
 * Holds one column of one group to what the footer says of its numbers and NULLs. Most writers give
 * pages no checksum, and then nothing else shows damage that still decodes.
 */
final class StatedValues {
  private final ColumnChunkMetaData chunk;
  private final Statistics<?> stated;

  /** Writers count the NULLs of nested columns in different ways. */
  private boolean countsNulls;

  private long nulls;

  /** Polars miscounts NULLs, and leaves the pages that have a NaN out of a column's bounds. */
  private final boolean isByPolars;

  StatedValues(ColumnChunkMetaData chunk, boolean isNested, String writer) {
    isByPolars = writer.startsWith("Polars");
    this.chunk = chunk;
    stated = chunk.getStatistics();
    countsNulls = !isNested && !isByPolars && stated.isNumNullsSet();
  }

  /** Says that some pages will not be checked. */
  void skip() {
    countsNulls = false;
  }

  /** Takes a block's values as {@link PageValues} has them, and how many NULLs it has besides. */
  void check(Vector values, int moreNulls, boolean isLast) throws IOException {
    nulls += moreNulls;
    if (countsNulls && isLast && nulls != stated.getNumNulls()) {
      throw contradiction("another number of NULLs than its footer states");
    } else if (values instanceof LongVector numbers
        && stated.hasNonNullValue()
        && !areWithinBounds(numbers.values, numbers.size)) {
      throw contradiction("a value outside the range that its footer states");
    }
  }

  private boolean areWithinBounds(long[] values, int count) {
    if (!(stated.genericGetMin() instanceof Number least
        && stated.genericGetMax() instanceof Number greatest)) {
      return true;
    } else if (least instanceof Double || least instanceof Float) {
      return isByPolars
          || areWithin(
              values, count, least instanceof Float, least.doubleValue(), greatest.doubleValue());
    }
    // Distances from the least value are unsigned, whether the numbers are or not.
    long from = least.longValue() + Long.MIN_VALUE;
    long farthest = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      farthest = Math.max(farthest, values[i] - from);
    }
    return farthest <= greatest.longValue() - from;
  }

  /** A NaN passes, since bounds leave those out. */
  private static boolean areWithin(
      long[] bits, int count, boolean areSingle, double least, double greatest) {
    for (int i = 0; i < count; i++) {
      double value =
          areSingle ? Float.intBitsToFloat((int) bits[i]) : Double.longBitsToDouble(bits[i]);
      if (value < least || value > greatest) {
        return false;
      }
    }
    return true;
  }

  private IOException contradiction(String what) {
    return new IOException(
        "it is damaged, since column %s has %s".formatted(chunk.getPath().toDotString(), what));
  }
}
