package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.connectors.decoding.FieldMatcher.Likeness;
import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Finds the column that a JSON field belongs to, and what its name says about the event. */
final class ColumnNames {
  /**
   * A field's column. The column is negative for a field that the source does not have.
   *
   * @param signs what the name says about an event that has it, as bits of {@link Wrappers}
   * @param takesJson whether the column takes the value's JSON, and not its text
   */
  record Match(int column, Likeness likeness, int signs, boolean takesJson) {
    Match(int column, int signs) {
      this(column, Likeness.EXACT, signs, false);
    }
  }

  private final Match unknown;
  private final int firstAdded;
  private final boolean rejectsAmbiguous;
  private final FieldMatcher matcher;
  private final Map<FieldMatcher.Found, Match> matches = new HashMap<>();

  /** The columns' own names, and those that mean something in an envelope. */
  private final Map<String, Match> exact = new HashMap<>();

  ColumnNames(List<Column> columns) {
    this(columns, DecodingRules.DEFAULT);
  }

  ColumnNames(List<Column> columns, DecodingRules rules) {
    this(columns, rules, List.of(), columns.size());
  }

  /**
   * A wrapper may repeat the key, so the key's columns are no sign of a row if it has others. A
   * column that was added later leaves its name the meaning that it had in envelopes.
   */
  ColumnNames(List<Column> columns, DecodingRules rules, List<Integer> primaryKey, int firstAdded) {
    matcher = new FieldMatcher(columns, rules);
    rejectsAmbiguous = rules.rejectsAmbiguous();
    this.firstAdded = firstAdded;
    unknown = new Match(-1, columns.isEmpty() ? Wrappers.ROW : Wrappers.ANY | Wrappers.FOREIGN);
    for (int i = 0; i < columns.size(); i++) {
      String name = columns.get(i).name();
      boolean ofRow = !primaryKey.contains(i) || primaryKey.size() == columns.size();
      int signs = (ofRow ? Wrappers.ROW : Wrappers.ANY) | (Wrappers.signsOf(name) & Wrappers.LABEL);
      if (isAdded(i) && Wrappers.NAMES.contains(name.toLowerCase(Locale.ROOT))) {
        signs = Wrappers.ANY | Wrappers.signsOf(name);
      }
      boolean takesJson = ValueParser.takesJson(columns.get(i).type());
      exact.put(name, new Match(i, Likeness.EXACT, signs, takesJson));
      for (Likeness likeness : Likeness.values()) {
        matches.put(new FieldMatcher.Found(i, likeness), new Match(i, likeness, signs, takesJson));
      }
    }
    for (String name : Wrappers.NAMES) {
      if (matcher.find(name) == null) {
        exact.put(name, new Match(-1, unknown.signs | Wrappers.signsOf(name)));
      }
    }
    Match flag = find(Wrappers.DELETED_FIELD);
    if (!primaryKey.isEmpty() && (flag.column < 0 || isAdded(flag.column))) {
      exact.put(
          Wrappers.DELETED_FIELD,
          new Match(
              flag.column, flag.likeness, Wrappers.ANY | Wrappers.MAY_DELETE, flag.takesJson));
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
    return match != null ? match : matches.getOrDefault(matcher.find(fieldName), unknown);
  }

  /**
   * Returns the column of a field that can get its event rejected, or a negative number. For that,
   * an older source goes by the spellings that it has always known.
   */
  int findAlwaysKnown(String fieldName) {
    Match match = find(fieldName);
    return rejectsAmbiguous || match.likeness != Likeness.RESPELLED ? match.column : -1;
  }
}
