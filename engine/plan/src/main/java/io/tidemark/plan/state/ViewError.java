package io.tidemark.plan.state;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.types.Formerly;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;

/**
 * Counts rows that fail in a view's formulas. That ends when they are retracted.
 *
 * @param example one of the rows, as text
 * @param rows how many rows cause it or, in an epoch's changes, how many more do
 * @param operator the position in the view's graph of the operator that they were on their way to,
 *     counted from 1. It is 0 if that is not known.
 * @param confined whether the rows are only counted here, because they are skipped or fail no reads
 *     but those of their own keys
 */
@RecordBuilder
public record ViewError(
    RelationId view,
    SqlState state,
    String message,
    String example,
    long rows,
    int operator,
    boolean confined)
    implements RelationStatus.Counted, ViewErrorBuilder.With {
  /** Counts rows that fail all reads, at an operator that is not known. */
  public ViewError(RelationId view, SqlState state, String message, String example, long rows) {
    this(view, state, message, example, rows, 0, false);
  }

  @Formerly
  static ViewError of(FormerError stored) {
    return stored.failingRows();
  }

  @Override
  public ViewError plus(Counted change) {
    ViewError later = (ViewError) change;
    return with().example(later.rows > 0 ? later.example : example).rows(rows + later.rows).build();
  }

  /** Release 0.1.0 did not count the confined rows that may now be retracted. */
  @Override
  public boolean isOver() {
    return confined ? rows <= 0 : rows == 0;
  }

  @Override
  public ViewError at(RelationId otherView, int otherOperator) {
    return with().view(otherView).operator(otherOperator).build();
  }

  String describeExample() {
    return example.isEmpty()
        ? ""
        : ", for row " + EventNotes.textOf(example) + EventNotes.blame(example);
  }
}
