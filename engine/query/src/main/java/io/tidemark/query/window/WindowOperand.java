package io.tidemark.query.window;

import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import org.jspecify.annotations.Nullable;

/** A column or a constant, read by position among the sorted rows. */
public final class WindowOperand {
  final Vector values;
  private final int @Nullable [] order;

  /** Takes the row at each position, or null for a constant. */
  public WindowOperand(Vector values, int @Nullable [] order) {
    this.values = values;
    this.order = order;
  }

  int row(int position) {
    return order == null ? 0 : order[position];
  }

  boolean isNull(int position) {
    return values.isNull(row(position));
  }

  long integer(int position) {
    return ((LongVector) values).values[row(position)];
  }

  void copy(int position, Vector out) {
    out.addFrom(values, row(position));
  }

  int compare(int position, WindowOperand other, int otherPosition) {
    return RowOrder.compareNullsLast(values, row(position), other.values, other.row(otherPosition));
  }
}
