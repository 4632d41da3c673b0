package io.tidemark.connectors.json;

import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the column that a JSON field belongs to: by its exact name, or else ignoring case. */
final class ColumnNames {
  /** A field's column. The column is negative for a field that the source does not have. */
  record Match(int column, boolean exact) {}

  private static final Match UNKNOWN = new Match(-1, false);

  private final Map<String, Match> exact = new HashMap<>();
  private final Map<String, Match> folded = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  ColumnNames(List<Column> columns) {
    for (int i = 0; i < columns.size(); i++) {
      exact.put(columns.get(i).name(), new Match(i, true));
      folded.putIfAbsent(columns.get(i).name(), new Match(i, false));
    }
  }

  Match find(String fieldName) {
    Match match = exact.get(fieldName);
    return match != null ? match : folded.getOrDefault(fieldName, UNKNOWN);
  }
}
