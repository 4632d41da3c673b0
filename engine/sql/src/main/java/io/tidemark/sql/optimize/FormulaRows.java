package io.tidemark.sql.optimize;

import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's rows in a {@link PlanMeaning}, with what is known of which columns settle others.
 *
 * @param key columns in which no two rows are equal
 * @param origins the keyed rows that these were made of
 */
record FormulaRows(List<HashCode> columns, @Nullable List<HashCode> key, List<Origin> origins) {
  record Origin(List<HashCode> key, List<HashCode> columns) {}

  FormulaRows(List<HashCode> columns, @Nullable List<HashCode> key) {
    this(columns, key, List.of());
  }

  FormulaRows with(List<HashCode> others) {
    return new FormulaRows(others, key, origins);
  }

  FormulaRows plus(List<HashCode> more) {
    return with(Stream.concat(columns.stream(), more.stream()).toList());
  }

  /** Returns these rows once each may have become several. */
  FormulaRows multiplied() {
    return keyedBy(null);
  }

  FormulaRows keyedBy(@Nullable List<HashCode> other) {
    List<Origin> all = new ArrayList<>(origins);
    if (key != null) {
      all.add(new Origin(key, columns));
    }
    return new FormulaRows(columns, other, all);
  }

  FormulaRows joined(FormulaRows right) {
    return new FormulaRows(
        plus(right.columns).columns,
        null,
        Stream.concat(multiplied().origins.stream(), right.multiplied().origins.stream()).toList());
  }

  List<HashCode> at(List<Integer> positions) {
    return positions.stream().map(columns::get).toList();
  }

  /** Returns nothing if there is no key, or it is not among the columns. */
  List<Integer> keyPositions() {
    return key == null || !columns.containsAll(key)
        ? List.of()
        : key.stream().map(columns::indexOf).toList();
  }

  /** Tells whether any two rows that are equal in the settled formulas are so in another. */
  boolean agreeIn(HashCode formula, Set<HashCode> settled, Formulas formulas) {
    Set<HashCode> agreed = new HashSet<>(settled);
    int before;
    do {
      before = agreed.size();
      agreed.addAll(formulas.shiftsWithin(agreed));
      for (Origin origin : multiplied().origins) {
        if (origin.key.stream().allMatch(part -> formulas.follows(part, agreed))) {
          agreed.addAll(origin.columns);
        }
      }
    } while (agreed.size() > before);
    return formulas.follows(formula, agreed);
  }
}
