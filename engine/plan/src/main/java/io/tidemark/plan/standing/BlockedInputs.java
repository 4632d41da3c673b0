package io.tidemark.plan.standing;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The relations that must not change, because a {@linkplain RelationStatus.Blocked blocked} view
 * would miss the change: that view, and all that it reads, directly or not.
 */
public final class BlockedInputs {
  private final Catalog catalog;
  private final SortedMap<RelationId, String> reasons = new TreeMap<>();

  /** Finds them for the blocked views among some errors. */
  public BlockedInputs(Catalog catalog, List<RelationStatus> errors) {
    this.catalog = catalog;
    errors.stream()
        .filter(error -> error.blocks() && !error.confined())
        .forEach(error -> add(error.view(), error.message()));
  }

  private void add(RelationId id, String reason) {
    if (reasons.putIfAbsent(id, reason) != null) {
      return;
    }
    if (id.equals(SystemRelations.REJECTED_EVENTS.id())) {
      catalog.sources().forEach(source -> add(source.id(), reason));
    } else if (catalog.find(id).orElse(null) instanceof Relation.View view) {
      view.reads().forEach(input -> add(input, reason));
    } else {
      catalog.find(id).map(Relation::stream).ifPresent(stream -> add(stream, reason));
    }
  }

  public Set<RelationId> all() {
    return reasons.keySet();
  }

  /** Returns why a relation waits, or null if it does not. */
  public @Nullable String why(RelationId relation) {
    return reasons.get(relation);
  }
}
