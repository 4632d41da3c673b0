package io.tidemark.plan;

import io.tidemark.types.RelationId;
import java.util.List;

/**
 * Relations that catch up with history out of sight, and are then published in one change of the
 * catalog.
 *
 * @param replaces the published relations that go away in the same change, in the same order
 * @param discards whether the new versions may lack events that the old ones have counted
 */
public record Build(List<RelationId> adds, List<RelationId> replaces, boolean discards) {
  /** Returns the relation that the statement named. */
  public RelationId id() {
    return adds.getFirst();
  }
}
