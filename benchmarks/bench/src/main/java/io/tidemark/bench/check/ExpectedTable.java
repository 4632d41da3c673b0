package io.tidemark.bench.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one table must hold. Each possible key has a slot, and each value is a long: money is in
 * cents and time in milliseconds.
 */
public interface ExpectedTable {
  /** How a column's values are read and written. */
  enum Unit {
    COUNT,
    CENTS,
    MILLIS
  }

  /** A column of the table. */
  record Heading(String name, Unit unit) {
    public static Heading count(String name) {
      return new Heading(name, Unit.COUNT);
    }
  }

  String name();

  List<Heading> headings();

  int slots();

  /** Returns the slot of the row's key, which may be out of range if the key is impossible. */
  default long slotOf(long[] row) {
    return row[0];
  }

  /** Returns the slot's row, or null if the table must not have one. */
  long @Nullable [] row(int slot);
}
