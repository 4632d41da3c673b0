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
    RelationId view, SqlState state, String message, String example, long rows) {}
