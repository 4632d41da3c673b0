package io.tidemark.dataflow.lane;

import io.tidemark.plan.ViewError;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts the rows whose errors cannot be kept under a key of their view, or sets them aside if the
 * view asks for that.
 */
final class ErrorLog {
  private static final int MAX_EXAMPLE_CHARS = 500;

  private record Cause(RelationId view, SqlState state, String message) {}

  private final Map<Cause, ViewError> errors = new LinkedHashMap<>();

  private final List<ViewError> conditions = new ArrayList<>();
  private final Predicate<RelationId> skipping;
  private final BiConsumer<RelationId, Batch> skipped;

  ErrorLog(Predicate<RelationId> skipping, BiConsumer<RelationId, Batch> skipped) {
    this.skipping = skipping;
    this.skipped = skipped;
  }

  boolean skips(RelationId view) {
    return skipping.test(view);
  }

  /** Counts a state of the view that no row causes, and that cannot be skipped. */
  void addCondition(ViewError change) {
    if (change.rows() != 0) {
      conditions.add(change);
    }
  }

  void add(RelationId view, SqlException error, Supplier<String> row, long weight) {
    if (skips(view)) {
      Vector[] columns =
          Stream.of(error.state().code(), error.getMessage(), row.get())
              .map(text -> TextFormat.parse(SqlType.TEXT, shortened(text)))
              .toArray(Vector[]::new);
      skipped.accept(view, new Batch(columns, 1, new long[] {weight}));
      return;
    }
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

  /** Returns a row as text, without the columns that nothing needed and so were left empty. */
  static String describe(List<SqlType> types, Batch rows, int row) {
    return describe(
        types,
        rows,
        row,
        IntStream.range(0, types.size())
            .filter(column -> rows.column(column).size > row)
            .toArray());
  }

  static String describe(List<SqlType> types, Batch rows, int row, int[] columns) {
    return TextFormat.formatRow(
        Arrays.stream(columns).mapToObj(types::get).toList(),
        Arrays.stream(columns).mapToObj(rows::column).toArray(Vector[]::new),
        row);
  }

  static String shortened(String row) {
    return row.codePointCount(0, row.length()) <= MAX_EXAMPLE_CHARS
        ? row
        : row.substring(0, row.offsetByCodePoints(0, MAX_EXAMPLE_CHARS)) + "...";
  }

  List<ViewError> drain() {
    List<ViewError> drained = Stream.concat(errors.values().stream(), conditions.stream()).toList();
    conditions.clear();
    errors.clear();
    return drained;
  }
}
