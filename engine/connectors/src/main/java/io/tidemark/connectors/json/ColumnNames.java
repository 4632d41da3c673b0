package io.tidemark.connectors.json;

import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Finds the column that a JSON field belongs to: by its exact name, or else ignoring case. */
final class ColumnNames {
  /**
   * A field's column. The column is negative for a field that the source does not have.
   *
   * @param signs what the name says about an event that has it, as bits of {@link Wrappers}
   * @param takesJson whether the column takes the value's JSON, and not its text
   */
  record Match(int column, boolean exact, int signs, boolean takesJson) {
    Match(int column, boolean exact, int signs) {
      this(column, exact, signs, false);
    }
  }

  private final Match unknown;
  private final int firstAdded;
  private final Map<String, Match> exact = new HashMap<>();
  private final Map<String, Match> folded = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  ColumnNames(List<Column> columns) {
    this(columns, List.of(), columns.size());
  }

  /**
   * A wrapper may repeat the key, so the key's columns are no sign of a row if it has others. A
   * column that was added later leaves its name the meaning that it had in envelopes.
   */
  ColumnNames(List<Column> columns, List<Integer> primaryKey, int firstAdded) {
    this.firstAdded = firstAdded;
    unknown =
        new Match(-1, false, columns.isEmpty() ? Wrappers.ROW : Wrappers.ANY | Wrappers.FOREIGN);
    for (int i = 0; i < columns.size(); i++) {
      String name = columns.get(i).name();
      boolean ofRow = !primaryKey.contains(i) || primaryKey.size() == columns.size();
      int signs = (ofRow ? Wrappers.ROW : Wrappers.ANY) | (Wrappers.signsOf(name) & Wrappers.LABEL);
      if (isAdded(i) && Wrappers.NAMES.contains(name.toLowerCase(Locale.ROOT))) {
        signs = Wrappers.ANY | Wrappers.signsOf(name);
      }
      boolean takesJson = ValueParser.takesJson(columns.get(i).type());
      exact.put(name, new Match(i, true, signs, takesJson));
      folded.putIfAbsent(name, new Match(i, false, signs, takesJson));
    }
    for (String name : Wrappers.NAMES) {
      if (!folded.containsKey(name)) {
        exact.put(name, new Match(-1, false, unknown.signs | Wrappers.signsOf(name)));
      }
    }
    Match flag = find(Wrappers.DELETED_FIELD);
    if (!primaryKey.isEmpty() && (flag.column < 0 || isAdded(flag.column))) {
      exact.put(
          Wrappers.DELETED_FIELD,
          new Match(flag.column, flag.exact, Wrappers.ANY | Wrappers.MAY_DELETE, flag.takesJson));
    }
  }

  /** Returns how many columns the source was created with. */
  int firstAdded() {
    return firstAdded;
  }

  /** Returns whether the source got a column by ADD COLUMN. */
  boolean isAdded(int column) {
    return column >= firstAdded;
  }

  Match find(String fieldName) {
    Match match = exact.get(fieldName);
    return match != null ? match : folded.getOrDefault(fieldName, unknown);
  }
}
