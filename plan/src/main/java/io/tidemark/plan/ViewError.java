package io.tidemark.plan;

import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;

/**
 * A failure in a view that cannot be tied to one of its keys, such as in a WHERE clause. Reads of
 * the view and of those that depend on it fail while rows cause it.
 *
 * @param example one of the rows, as text
 * @param rows how many rows cause it or, in an epoch's changes, how many more do
 */
public record ViewError(
    RelationId view, SqlState state, String message, String example, long rows) {
  private static final String UNFINISHED_LOAD = "a table is only partly loaded";

  /** Counts the shards' tables that a building view has begun to load and not finished. */
  public static ViewError unfinishedLoads(RelationId view, long tables) {
    return new ViewError(
        view, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, UNFINISHED_LOAD, "", tables);
  }

  public boolean delays(RelationId build) {
    return view.equals(build) && message.equals(UNFINISHED_LOAD);
  }
}
