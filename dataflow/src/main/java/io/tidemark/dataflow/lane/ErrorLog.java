package io.tidemark.dataflow.lane;

import io.tidemark.plan.ViewError;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts the rows whose errors cannot be kept under a key of their view. */
final class ErrorLog {
  private static final int MAX_EXAMPLE_CHARS = 500;

  private record Cause(RelationId view, SqlState state, String message) {}

  private final Map<Cause, ViewError> errors = new LinkedHashMap<>();

  void add(RelationId view, SqlException error, Supplier<String> row, long weight) {
    // What follows a colon quotes the value, which would make a cause of each bad row.
    String message = error.getMessage().split(": ", 2)[0];
    errors.compute(
        new Cause(view, error.state(), message),
        (_, old) -> {
          long rows = weight + (old == null ? 0 : old.rows());
          // A row that is being retracted is no example of what is still wrong.
          boolean keepsExample = old != null && (old.rows() > 0 || weight < 0);
          String example = old != null && keepsExample ? old.example() : shortened(row.get());
          return rows == 0 ? null : new ViewError(view, error.state(), message, example, rows);
        });
  }

  private static String shortened(String row) {
    return row.codePointCount(0, row.length()) <= MAX_EXAMPLE_CHARS
        ? row
        : row.substring(0, row.offsetByCodePoints(0, MAX_EXAMPLE_CHARS)) + "...";
  }

  List<ViewError> drain() {
    List<ViewError> drained = List.copyOf(errors.values());
    errors.clear();
    return drained;
  }
}
