package io.tidemark.query.read;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Bounds a read in bytes. Long rows can come after any number of short ones. */
final class FittingRows {
  private FittingRows() {}

  /**
   * Runs a read that appends up to so many rows, and again with fewer for as long as they make the
   * keys or the values grow by more than so many bytes. One row may have any size.
   */
  static <T extends @Nullable Object> T read(
      int mostRows, int mostBytes, BytesVector keys, BytesVector values, IntFunction<T> read) {
    int before = keys.size;
    int keyBytes = keys.used;
    int valueBytes = values.used;
    for (int rows = mostRows; ; rows = Math.max(1, rows / 4)) {
      keys.maxBytes = rows == 1 ? Integer.MAX_VALUE : keyBytes + mostBytes;
      values.maxBytes = rows == 1 ? Integer.MAX_VALUE : valueBytes + mostBytes;
      try {
        return read.apply(rows);
      } catch (SqlException e) {
        if (rows == 1 || e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
          throw e;
        }
        truncate(keys, before);
        truncate(values, before);
        keys.used = keyBytes;
        values.used = valueBytes;
      } finally {
        keys.maxBytes = Integer.MAX_VALUE;
        values.maxBytes = Integer.MAX_VALUE;
      }
    }
  }

  static void truncate(BytesVector vector, int size) {
    Arrays.fill(vector.nulls, size, vector.size, false);
    vector.size = size;
  }
}
