package io.tidemark.query.operator;

import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Field;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Numbers the rows that are about to be divided by hash, so that their order can be restored. If
 * the order does not matter, all get the number zero, which takes no room in a page.
 */
final class Numbering {
  private final boolean matters;
  private final LongVector numbers = new LongVector();
  private long next;

  Numbering(boolean matters) {
    this.matters = matters;
  }

  /** Returns the shape of numbered rows. */
  static Shape widen(Shape shape) {
    BitSet needed = (BitSet) shape.needed().clone();
    needed.set(shape.types().size());
    return new Shape(
        Stream.concat(shape.types().stream(), Stream.of(SqlType.BIGINT)).toList(), needed);
  }

  /** Returns the rows with their numbers as a last column, valid until the next call. */
  Batch appendTo(Batch rows) {
    numbers.reset(rows.size());
    for (int row = 0; matters && row < rows.size(); row++) {
      numbers.values[row] = next++;
    }
    return rows.with(numbers);
  }

  /** Returns rows in the order of the numbers in some columns, if that matters. They are open. */
  RowSource restoreOrder(
      OperatorContext execution, RowSource rows, Shape shape, List<Integer> columns) {
    RowSource ordered =
        matters ? Sorter.ofAll(execution, rows, Field.of(shape.types(), columns), shape) : rows;
    ordered.open();
    return ordered;
  }
}
