package io.tidemark.sql.optimize;

import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import java.util.List;

/**
 * Keeps a join or a limit from reading only some keys of a granted view that can fail. Like a
 * condition, it would choose the hidden rows that the view fails on, and so tell their keys.
 */
final class SealedViews {
  private SealedViews() {}

  static LogicalNode apply(LogicalNode plan) {
    return seal(plan, false);
  }

  private static LogicalNode seal(LogicalNode node, boolean keysAreChosen) {
    if (keysAreChosen
        && node instanceof LogicalNode.Barrier
        && LogicalNodes.allExpressions(node).anyMatch(Failures::arePossible)) {
      // No key is looked up through a sort, even one that changes nothing.
      return new LogicalNode.Sort(node, List.of(), null, null);
    }
    boolean choosesKeys =
        node instanceof LogicalNode.Join
            || (node instanceof LogicalNode.Sort sort && sort.dropsRows());
    return LogicalNodes.mapInputs(node, input -> seal(input, keysAreChosen || choosesKeys));
  }
}
