package io.tidemark.coordinator.pacing;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Finds the relation behind a failure that names none. It halts the first so many suspects: more
 * after each failure, and fewer after each calm, until one relation makes the difference. A halt
 * keeps all state, so a wrong guess costs only time.
 */
final class CulpritSearch {
  /** The first epochs of a generation read little, so one commit proves nothing. */
  private static final long CALM_NANOS = BlockedViews.FIRST_WAIT_NANOS;

  private final List<RelationId> suspects;
  private final String reason;

  // How many are halted now, how many were too few, and how many were enough.
  private int halted;
  private int tooFew;
  private int enough;
  private OptionalLong calmSinceNanos = OptionalLong.empty();

  /** Begins after a failure. Those come first whose halt is missed least, and the newer ones. */
  CulpritSearch(Catalog catalog, String reason) {
    this.reason = reason;
    suspects =
        Stream.concat(
                catalog.userRelations().reversed().stream()
                    .filter(CulpritSearch::takesRows)
                    .sorted(Comparator.comparingInt(each -> rankOf(each, catalog))),
                Stream.of(SystemRelations.REJECTED_EVENTS))
            .map(Relation::id)
            .toList();
    enough = suspects.size();
    var _ = failed();
  }

  private static boolean takesRows(Relation relation) {
    return relation instanceof Relation.View
        || relation instanceof Relation.Table
        || relation.stream() != null;
  }

  private static int rankOf(Relation relation, Catalog catalog) {
    if (relation instanceof Relation.Table) {
      return 2;
    }
    RelationId stream = relation.stream();
    return (stream == null ? catalog.isCritical(relation.id()) : catalog.hasCriticalReader(stream))
        ? 1
        : 0;
  }

  /** Halts more, and returns false if all were halted already. */
  boolean failed() {
    calmSinceNanos = OptionalLong.empty();
    if (halted == suspects.size()) {
      return false;
    }
    tooFew = halted;
    enough = enough > tooFew ? enough : suspects.size();
    halted = tooFew + Math.ceilDiv(enough - tooFew, 2);
    return true;
  }

  /** Notes a commit, and returns the culprit once it is known. */
  Optional<RelationId> committed(long nowNanos) {
    if (calmSinceNanos.isEmpty()) {
      calmSinceNanos = OptionalLong.of(nowNanos);
    } else if (nowNanos - calmSinceNanos.getAsLong() >= CALM_NANOS) {
      if (halted == tooFew + 1) {
        return Optional.of(suspects.get(tooFew));
      }
      calmSinceNanos = OptionalLong.empty();
      enough = halted;
      halted = (tooFew + enough) / 2;
    }
    return Optional.empty();
  }

  String reason() {
    return reason;
  }

  List<RelationStatus> blocks(Catalog catalog) {
    return suspects.subList(0, halted).stream()
        .flatMap(id -> catalog.find(id).stream())
        .<RelationStatus>map(each ->
            new RelationStatus.Blocked(
                each.id(),
                "%s \"%s\" waits for some seconds, while the cause of a failure is sought: %s"
                    .formatted(ObjectKind.of(each).noun(), each.name(), reason),
                /* confined= */ false))
        .toList();
  }
}
