package io.tidemark.dataflow.upsert;

import io.tidemark.plan.source.ChangePosition;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of a key that a database checks only after a statement or a transaction. Debezium
 * then sends the insert of the key's new row before the delete of its old one. The count is 0 for
 * any key that has not been shared since its last ordinary change.
 */
final class SharedKeys {
  static final String REASON =
      "a transaction gave the key a second row and then deleted one, as a deferrable primary key allows: have Debezium take an incremental snapshot. If the key has no row, send it a tombstone, and another if this error stays";

  private SharedKeys() {}

  /** Returns the count after a change that is not the latest of a key which may have a row. */
  static int rowsAfter(
      int rows, @Nullable ChangePosition latest, ChangePosition next, boolean deletes) {
    // No commit leaves two rows. If it seems to, the source has missed a delete.
    int before = latest != null && next.mayShareTransactionWith(latest) ? rows : Math.min(rows, 1);
    if (deletes) {
      return Math.max(0, before - 1);
    } else if (next.role() == ChangePosition.Role.INSERT) {
      return Math.max(before, 1) + 1;
    }
    return before > 1 ? before : 0;
  }
}
