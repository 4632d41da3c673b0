package io.tidemark.router;

import static io.tidemark.router.rows.SystemRows.row;

import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.rights.User;
import io.tidemark.plan.standing.RelationStates;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.router.rows.SystemRows;
import io.tidemark.types.Batch;
import io.tidemark.types.Interval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes the rows of the system tables that describe an epoch's definitions. */
final class DefinitionRows {
  /** What was never known to be complete counts as stale since 1970. */
  private static final Duration UNKNOWN_STALENESS = Duration.ofDays(50 * 365);

  private DefinitionRows() {}

  /** Returns the table's rows, if it is one of these. */
  static Optional<Batch> of(Relation.Virtual table, Snapshot snapshot) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    List<Relation> published =
        snapshot.catalog().userRelations().stream()
            .filter(relation -> !relation.building())
            .toList();
    if (table.equals(SystemRelations.RELATIONS)) {
      RelationStates states = new RelationStates(snapshot.catalog(), snapshot.errors());
      published.forEach(relation ->
          rows.add(
              row(
                  relation.name(),
                  ObjectKind.of(relation).noun(),
                  states.of(relation.id()).filter(RelationStatus::trailsItsSources).isPresent()
                      ? null
                      : staleness(relation, snapshot),
                  timeZone(relation),
                  states.whySuspended(relation.id()),
                  states.labelOf(relation.id()),
                  snapshot
                      .catalog()
                      .priorityOf(relation.id())
                      .map(ViewPriority::label)
                      .orElse(null))));
    } else if (table.equals(SystemRelations.DEPENDENCIES)) {
      published.forEach(relation ->
          relation
              .dependencies()
              .forEach(
                  input -> rows.add(row(relation.name(), snapshot.catalog().get(input).name()))));
    } else if (table.equals(SystemRelations.MARKS)) {
      for (Relation relation : published) {
        String kind = ObjectKind.of(relation).noun();
        Defect.causesIn(relation)
            .forEach(
                cause -> rows.add(row(relation.name(), kind, cause, Defect.remedyFor(relation))));
      }
    } else if (table.equals(SystemRelations.USERS)) {
      rows.add(row(User.BUILT_IN, true));
      snapshot.catalog().users().forEach(user -> rows.add(row(user.name(), user.administrator())));
    } else {
      return Optional.empty();
    }
    return Optional.of(SystemRows.batch(table, rows));
  }

  private static @Nullable String timeZone(Relation relation) {
    return relation instanceof Relation.View view && view.isMaterialized()
        ? view.definition().timeZone()
        : null;
  }

  private static @Nullable Interval staleness(Relation relation, Snapshot snapshot) {
    Duration staleness = snapshot.delay(relation.id());
    return relation instanceof Relation.PlainView
            || relation instanceof Relation.SqlFunction
            || snapshot.catalog().suspended().containsKey(relation.id())
            || staleness.compareTo(UNKNOWN_STALENESS) > 0
        ? null
        : new Interval(0, 0, staleness.toMillis() * 1000);
  }
}
