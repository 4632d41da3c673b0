package io.tidemark.connectors.decoding;

import io.tidemark.plan.source.FieldNames;
import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the column that a field's name stands for. */
public final class FieldMatcher {
  /** How like a column's name a field's is, from the least to the most. */
  public enum Likeness {
    /** Its words are joined in another way, as in {@code buyerId} for {@code buyer_id}. */
    RESPELLED,
    OTHER_CASE,
    EXACT
  }

  public record Found(int column, Likeness likeness) {}

  private final Map<String, Found> exact = new HashMap<>();
  private final Map<String, Found> folded = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** Has null for a spelling that several columns share. */
  private final Map<String, @Nullable Found> joined = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public FieldMatcher(List<Column> columns, DecodingRules rules) {
    for (int i = 0; i < columns.size(); i++) {
      String name = columns.get(i).name();
      exact.put(name, new Found(i, Likeness.EXACT));
      folded.putIfAbsent(name, new Found(i, Likeness.OTHER_CASE));
      if (!rules.isOldKey(name)) {
        String words = FieldNames.withoutSeparators(name);
        joined.put(words, joined.containsKey(words) ? null : new Found(i, Likeness.RESPELLED));
      }
    }
  }

  public @Nullable Found find(String field) {
    Found found = exact.get(field);
    found = found != null ? found : folded.get(field);
    return found != null ? found : joined.get(FieldNames.withoutSeparators(field));
  }
}
