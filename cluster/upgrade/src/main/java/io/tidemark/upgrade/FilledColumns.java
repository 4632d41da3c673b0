package io.tidemark.upgrade;

import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Finds the columns that 0.2.0 or 0.3.0 added to an upsert source. Those releases gave each stored
 * row the default, whatever its record held. See journal/added-columns-of-upserts.md.
 */
final class FilledColumns {
  private FilledColumns() {}

  static Stream<Defect> in(Relation.Source source, CommittedEpoch epoch) {
    SourceProgress read = epoch.sources().get(source.id());
    if (!Upserts.feed(source) || read == null || Arrays.equals(read.offsets(), read.origins())) {
      return Stream.empty();
    }
    return source.columns().stream()
        .skip(source.columns().size() - source.addedValues().size())
        .map(column ->
            new Defect(
                "a release before 0.4.0 added column \"%s\", and gave its default also to any keys whose records already had that field"
                    .formatted(column.name()),
                0,
                column.name(),
                true));
  }
}
