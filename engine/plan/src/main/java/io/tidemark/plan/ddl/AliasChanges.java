package io.tidemark.plan.ddl;

import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.types.Column;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Marks the columns of an upsert source whose aliases change. Its stored rows were read by the old
 * ones, and do not say which fields they had.
 */
final class AliasChanges {
  private AliasChanges() {}

  /** Returns the changed source with its marks. */
  static Relation mark(Relation.Source before, Relation.Source after) {
    if (!Upserts.feed(before)) {
      return after;
    }
    Stream<Defect> marks =
        before.columns().stream()
            .map(Column::name)
            .filter(column -> !fieldsFor(column, before).equals(fieldsFor(column, after)))
            .filter(column -> !isLeftToReview(column, before))
            .map(column -> Defect.ofChangedField(before.name(), column));
    return after.withDefects(Stream.concat(before.defects().stream(), marks).distinct().toList());
  }

  /**
   * A first alias changes only rows that had no field for the column. Where those were noted, the
   * review of the source's schemas marks it just if there were any.
   */
  private static boolean isLeftToReview(String column, Relation.Source before) {
    return DecodingVersion.of(before.options()).notesUnfilledColumns()
        && fieldsFor(column, before).isEmpty()
        && before.columns().stream()
            .limit(before.columns().size() - before.addedValues().size())
            .anyMatch(each -> each.name().equals(column));
  }

  /** A column's own name changes no reading. */
  private static Set<String> fieldsFor(String column, Relation.Source source) {
    return Stream.of(source.options().getOrDefault("aliases", "").split(",", -1))
        .map(entry -> entry.split("=", -1))
        .filter(sides -> sides.length == 2 && sides[0].strip().equals(column))
        .map(sides -> sides[1].strip())
        .filter(field -> !field.equals(column))
        .collect(Collectors.toSet());
  }
}
