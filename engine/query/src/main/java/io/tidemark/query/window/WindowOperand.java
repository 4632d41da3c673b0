package io.tidemark.query.window;

import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import org.jspecify.annotations.Nullable;

/** A column or a constant, read by position among the sorted rows. */
public final class WindowOperand {
  /** Null for a constant. */
  private final @Nullable PagedRows rows;

  private final int column;

  // The page that was last read.
  private Vector values;
  private int start;
  private int end;

  private WindowOperand(@Nullable PagedRows rows, int column, Vector values) {
    this.rows = rows;
    this.column = column;
    this.values = values;
  }

  public static WindowOperand ofColumn(PagedRows rows, int column) {
    return new WindowOperand(rows, column, rows.pageAt(0).rows().column(column));
  }

  public static WindowOperand ofConstant(Vector value) {
    return new WindowOperand(null, 0, value);
  }

  /** Returns the vector that has a position's value, at its {@link #row}. */
  Vector vector(int position) {
    int _ = row(position);
    return values;
  }

  int row(int position) {
    if (rows == null) {
      return 0;
    }
    if (position < start || position >= end) {
      PagedRows.Page page = rows.pageAt(position);
      values = page.rows().column(column);
      start = page.start();
      end = start + page.rows().size();
    }
    return position - start;
  }

  boolean isNull(int position) {
    int row = row(position);
    return values.isNull(row);
  }

  long integer(int position) {
    int row = row(position);
    return ((LongVector) values).values[row];
  }

  double real(int position) {
    int row = row(position);
    return ((DoubleVector) values).values[row];
  }

  void copy(int position, Vector out) {
    int row = row(position);
    out.addFrom(values, row);
  }

  int compare(int position, WindowOperand other, int otherPosition) {
    return RowOrder.compareNullsLast(
        vector(position), row(position), other.vector(otherPosition), other.row(otherPosition));
  }
}
