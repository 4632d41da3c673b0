package io.tidemark.query.operator;

import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort of row numbers by keys that each fit a long. It compares nothing, and makes one
 * pass for each 11 bits in which a key varies. It can pause between passes.
 */
final class RadixSort {
  /** Two keys and two row numbers. */
  static final int BYTES_PER_ROW = 2 * (Long.BYTES + Integer.BYTES);

  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private final OperatorContext execution;

  /** What to sort by, the last key first. */
  private final List<IntToLongFunction> stages;

  private int stage;
  private int[] rows;
  private int[] otherRows;
  private long[] keys;
  private long[] otherKeys;

  /** The bits of the present keys that are left to sort by. */
  private long unsorted;

  private RadixSort(OperatorContext execution, List<IntToLongFunction> stages, int size) {
    this.execution = execution;
    this.stages = stages;
    rows = IntStream.range(0, size).toArray();
    otherRows = new int[size];
    keys = new long[size];
    otherKeys = new long[size];
  }

  /** Returns null unless each key fits a long. */
  static @Nullable RadixSort of(
      OperatorContext execution, List<Field> order, Vector[] columns, int size) {
    List<IntToLongFunction> stages = new ArrayList<>();
    for (Field field : order.reversed()) {
      Vector column = columns[field.column()];
      IntToLongFunction value = asLongs(column);
      if (value == null) {
        return null;
      }
      long flip = field.descending() ? -1 : 0;
      stages.add(row -> column.nulls[row] ? 0 : value.applyAsLong(row) ^ flip);
      if (column.hasNulls) {
        stages.add(row -> column.nulls[row] == field.nullsFirst() ? 0 : 1);
      }
    }
    return new RadixSort(execution, stages, size);
  }

  private static @Nullable IntToLongFunction asLongs(Vector column) {
    return switch (column) {
      case LongVector longs -> row -> longs.values[row];
      case DoubleVector doubles ->
          row -> {
            // Adding zero turns -0 into 0. The bits of a negative number rise as it falls.
            long bits = Double.doubleToLongBits(doubles.values[row] + 0.0);
            return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
          };
      case DecimalVector decimals when hasOneScale(decimals) -> row -> decimals.unscaled[row];
      default -> null;
    };
  }

  private static boolean hasOneScale(DecimalVector decimals) {
    IntSummaryStatistics scales =
        IntStream.range(0, decimals.size)
            .filter(row -> !decimals.nulls[row])
            .map(row -> decimals.scales[row])
            .summaryStatistics();
    return scales.getMin() >= Math.max(0, scales.getMax());
  }

  /** Sorts until it is done or must yield, and returns whether it is done. */
  boolean advance() {
    while (unsorted != 0 || stage < stages.size()) {
      if (execution.shouldYield()) {
        return false;
      }
      if (unsorted == 0) {
        load(stages.get(stage++));
      } else {
        distribute(Long.numberOfTrailingZeros(unsorted));
      }
      execution.spend(rows.length);
    }
    return true;
  }

  /** Returns the row numbers in order, once the sort is done. */
  int[] sorted() {
    return rows;
  }

  private void load(IntToLongFunction key) {
    long least = Long.MAX_VALUE;
    boolean inOrder = true;
    for (int i = 0; i < rows.length; i++) {
      keys[i] = key.applyAsLong(rows[i]);
      least = Math.min(least, keys[i]);
      inOrder &= i == 0 || keys[i - 1] <= keys[i];
    }
    for (int i = 0; !inOrder && i < rows.length; i++) {
      keys[i] -= least;
      unsorted |= keys[i];
    }
  }

  private void distribute(int shift) {
    int[] starts = new int[DIGIT_MASK + 2];
    for (long key : keys) {
      starts[((int) (key >>> shift) & DIGIT_MASK) + 1]++;
    }
    for (int digit = 0; digit < DIGIT_MASK; digit++) {
      starts[digit + 1] += starts[digit];
    }
    long[] sortedKeys = otherKeys;
    int[] sortedRows = otherRows;
    for (int i = 0; i < rows.length; i++) {
      int to = starts[(int) (keys[i] >>> shift) & DIGIT_MASK]++;
      sortedKeys[to] = keys[i];
      sortedRows[to] = rows[i];
    }
    otherKeys = keys;
    otherRows = rows;
    keys = sortedKeys;
    rows = sortedRows;
    unsorted &= ~((long) DIGIT_MASK << shift);
  }
}
