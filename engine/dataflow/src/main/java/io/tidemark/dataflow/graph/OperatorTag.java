package io.tidemark.dataflow.graph;

import org.jspecify.annotations.Nullable;

/**
 * What stays with an operator's state for as long as that exists, also through replacements.
 *
 * @param id tells it from the view's other operators, and from those of the version before
 * @param stateVersion the format of its tables
 * @param freeing null if it keeps all its state
 */
public record OperatorTag(int id, int stateVersion, @Nullable Freeing freeing) {
  public OperatorTag(int id, int stateVersion) {
    this(id, stateVersion, null);
  }

  /** Returns whether the operator's main table may lack rows that its output has. */
  public boolean freesRows() {
    return freeing != null && freeing.rows() != Freeing.Fate.KEPT;
  }
}
