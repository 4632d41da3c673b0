package io.tidemark.types.codec;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.Json;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;

/** Compares rows and values as SQL does, and as their {@link KeyCodec} strings compare. */
public final class RowOrder {
  private final Field[] fields;

  public RowOrder(List<Field> fields) {
    this.fields = fields.toArray(Field[]::new);
  }

  public int compare(Vector[] left, int leftRow, Vector[] right, int rightRow) {
    for (Field field : fields) {
      Vector a = left[field.column()];
      Vector b = right[field.column()];
      int order = compareNullsLast(a, leftRow, b, rightRow);
      if (order != 0) {
        boolean reversed =
            (a.nulls[leftRow] || b.nulls[rightRow]) ? field.nullsFirst() : field.descending();
        return reversed ? -order : order;
      }
    }
    return 0;
  }

  /** Lists those of so many rows that do not sort after a bound's first, and returns how many. */
  public int selectUpTo(Vector[] rows, int size, Vector[] bound, int[] selected) {
    int count = 0;
    for (int row = skipLater(rows, 0, size, bound);
        row < size;
        row = skipLater(rows, row + 1, size, bound)) {
      selected[count] = row;
      count += compare(rows, row, bound, 0) <= 0 ? 1 : 0;
    }
    return count;
  }

  /**
   * Passes over rows for as long as a number in their first field plainly puts them after the
   * bound.
   */
  private int skipLater(Vector[] rows, int row, int size, Vector[] bound) {
    if (fields.length == 0) {
      return row;
    }
    Vector column = rows[fields[0].column()];
    Vector limit = bound[fields[0].column()];
    long flip = fields[0].descending() ? -1 : 0;
    if (column.hasNulls || limit.nulls[0]) {
      return row;
    } else if (column instanceof LongVector longs) {
      long last = ((LongVector) limit).values[0] ^ flip;
      while (row < size && (longs.values[row] ^ flip) > last) {
        row++;
      }
    } else if (column instanceof DecimalVector numbers
        && ((DecimalVector) limit).scales[0] != DecimalVector.WIDE) {
      long last = ((DecimalVector) limit).unscaled[0] ^ flip;
      int scale = ((DecimalVector) limit).scales[0];
      while (row < size && numbers.scales[row] == scale && (numbers.unscaled[row] ^ flip) > last) {
        row++;
      }
    }
    return row;
  }

  /** Compares two values of vectors of one class. Two NULLs are equal. */
  public static int compareNullsLast(Vector a, int aRow, Vector b, int bRow) {
    return a.nulls[aRow] || b.nulls[bRow]
        ? Boolean.compare(a.nulls[aRow], b.nulls[bRow])
        : compareValues(a, aRow, b, bRow);
  }

  /** Compares two values, neither NULL, of vectors of one class. */
  public static int compareValues(Vector a, int aRow, Vector b, int bRow) {
    if (a instanceof LongVector longs) {
      return Long.compare(longs.values[aRow], ((LongVector) b).values[bRow]);
    }
    if (a instanceof DecimalVector decimals) {
      return compareDecimals(decimals, aRow, (DecimalVector) b, bRow);
    }
    if (a instanceof BytesVector bytes) {
      return compareBytes(bytes, aRow, (BytesVector) b, bRow);
    }
    if (a instanceof DoubleVector doubles) {
      // Adding zero turns -0 into 0. NaN equals itself and sorts last, as in PostgreSQL.
      return Double.compare(doubles.values[aRow] + 0.0, ((DoubleVector) b).values[bRow] + 0.0);
    }
    return compareObjects(((ObjectVector) a).values[aRow], ((ObjectVector) b).values[bRow]);
  }

  public static int compareDecimals(DecimalVector a, int aRow, DecimalVector b, int bRow) {
    int aScale = a.scales[aRow];
    int bScale = b.scales[bRow];
    if (aScale != DecimalVector.WIDE && bScale != DecimalVector.WIDE) {
      int scale = Math.max(aScale, bScale);
      long x = Decimals.rescale(a.unscaled[aRow], aScale, scale);
      long y = Decimals.rescale(b.unscaled[bRow], bScale, scale);
      if (x != Decimals.OVERFLOW && y != Decimals.OVERFLOW) {
        return Long.compare(x, y);
      }
    }
    return a.getOrStandIn(aRow).compareTo(b.getOrStandIn(bRow));
  }

  public static int compareBytes(BytesVector a, int aRow, BytesVector b, int bRow) {
    int aStart = a.starts[aRow];
    int bStart = b.starts[bRow];
    return Arrays.compareUnsigned(
        a.data, aStart, aStart + a.lengths[aRow], b.data, bStart, bStart + b.lengths[bRow]);
  }

  private static int compareObjects(Object a, Object b) {
    if (a instanceof Interval x && b instanceof Interval y) {
      int order = Long.compare(Timestamps.spanDays(x), Timestamps.spanDays(y));
      return order != 0
          ? order
          : Long.compare(Timestamps.microsOfDay(x.micros()), Timestamps.microsOfDay(y.micros()));
    }
    if (a instanceof Json x && b instanceof Json y) {
      return JsonKeys.compare(x, y);
    }
    Vector x = (Vector) a;
    Vector y = (Vector) b;
    for (int i = 0; i < Math.min(x.size, y.size); i++) {
      int order = compareNullsLast(x, i, y, i);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(x.size, y.size);
  }
}
