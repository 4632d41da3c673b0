package io.tidemark.dataflow.budget;

/** Work that can stop after any step, and go on in a later epoch. */
@FunctionalInterface
public interface PendingWork {
  /** Does a small part of the work, pays for it, and returns whether any is left. */
  boolean step(TurnBudget budget);
}
