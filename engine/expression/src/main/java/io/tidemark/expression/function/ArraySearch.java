package io.tidemark.expression.function;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.Kept;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A comparison with ANY or ALL. A long array that many rows search for equality is sorted once. */
final class ArraySearch implements Arguments.Formula {
  private static final int SCANS_BEFORE_SORTING = 16;

  private final Comparison comparison;
  private final boolean any;
  private @Nullable Vector lastArray;
  private int scans;
  private final Kept<int[]> order = new Kept<>();

  ArraySearch(Comparison comparison, boolean any) {
    this.comparison = comparison;
    this.any = any;
  }

  @Override
  public @Nullable Object apply(Arguments arguments) {
    if (arguments.isNull(1)) {
      return null;
    }
    Vector array = arguments.array(1);
    if (arguments.isNull(0)) {
      return array.size == 0 ? !any : null;
    }
    int[] sorted = sorted(array);
    return sorted == null
        ? scan(arguments.vector(0), arguments.row(), array)
        : search(arguments.vector(0), arguments.row(), array, sorted);
  }

  /** Returns the order of the elements that are not NULL, or null if it is not worth knowing. */
  private int @Nullable [] sorted(Vector array) {
    if (comparison != (any ? Comparison.EQUAL : Comparison.DIFFERENT)) {
      return null;
    }
    int[] sorted = scans == SCANS_BEFORE_SORTING ? order.get() : null;
    if (!array.equals(lastArray) || (scans == SCANS_BEFORE_SORTING && sorted == null)) {
      lastArray = array;
      scans = 0;
    }
    if (scans == SCANS_BEFORE_SORTING) {
      return sorted;
    }
    if (++scans < SCANS_BEFORE_SORTING) {
      return null;
    }
    return order.set(
        IntStream.range(0, array.size)
            .filter(i -> !array.isNull(i))
            .boxed()
            .sorted((i, j) -> RowOrder.compareValues(array, i, array, j))
            .mapToInt(Integer::intValue)
            .toArray(),
        (long) Integer.BYTES * array.size);
  }

  private @Nullable Boolean scan(Vector values, int row, Vector array) {
    boolean sawNull = false;
    for (int i = 0; i < array.size; i++) {
      if (array.nulls[i]) {
        sawNull = true;
      } else if ((comparison.truth(RowOrder.compareValues(values, row, array, i)) == 1) == any) {
        return any;
      }
    }
    return sawNull ? null : !any;
  }

  private @Nullable Boolean search(Vector values, int row, Vector array, int[] sorted) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = RowOrder.compareValues(values, row, array, sorted[middle]);
      if (order == 0) {
        return any;
      }
      if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return sorted.length < array.size ? null : !any;
  }
}
