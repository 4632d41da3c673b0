package io.tidemark.dataflow.aggregate;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;

/** How a view reads the groups in which rows have failed. */
public enum FailedGroups {
  FAIL,

  /** It sees their sound rows. Only an earlier version of the view can have left it such groups. */
  SKIP,

  /**
   * It skips as release 0.2.0 did, which hid some sound groups. The operators above have never got
   * those, so they come back only with their next row.
   */
  SKIP_AS_FIRST_KEPT;

  public static FailedGroups in(Relation relation) {
    if (!SkippedRows.areKept(relation)) {
      return FAIL;
    }
    return relation instanceof Relation.View view
            && view.inheritance() != null
            && view.inheritance().predatesProvisos()
        ? SKIP_AS_FIRST_KEPT
        : SKIP;
  }
}
