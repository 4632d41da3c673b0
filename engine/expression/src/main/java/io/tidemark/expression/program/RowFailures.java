package io.tidemark.expression.program;

import io.tidemark.types.SqlException;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The rows of one batch that failed, each with its first error. */
public final class RowFailures {
  private final SortedMap<Integer, SqlException> errors = new TreeMap<>();

  public boolean isEmpty() {
    return errors.isEmpty();
  }

  public boolean failed(int row) {
    return !errors.isEmpty() && errors.containsKey(row);
  }

  /** Returns each failed row's error, in the order of the rows. */
  public SortedMap<Integer, SqlException> byRow() {
    return Collections.unmodifiableSortedMap(errors);
  }

  public void add(int row, SqlException error) {
    errors.putIfAbsent(row, error);
  }

  public void clear() {
    errors.clear();
  }
}
