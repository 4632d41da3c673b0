package io.tidemark.sql.bind.scalar;

import io.tidemark.sql.bind.Errors;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Where an expression stands.
 *
 * @param name as errors have it
 * @param aggregates collects aggregate calls; null where they are not allowed
 * @param windows collects window function calls; null where they are not allowed
 */
public record Clause(String name, @Nullable Aggregates aggregates, @Nullable Windows windows) {
  static final Clause FUNCTION = plain("the body of a function");

  /** A clause that allows neither aggregates nor window functions. */
  public static Clause plain(String name) {
    return new Clause(name, null, null);
  }

  Aggregates requireAggregates() {
    if (aggregates == null) {
      throw Errors.of(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in %s", name);
    }
    return aggregates;
  }

  Windows requireWindows() {
    if (windows == null) {
      throw Errors.of(SqlState.WINDOWING_ERROR, "window functions are not allowed in %s", name);
    }
    return windows;
  }
}
