package io.tidemark.types;

import org.jspecify.annotations.Nullable;

/**
 * An epoch and the generation that produced it. A recovery raises the generation and uses the
 * numbers of the epochs that it rolled back again, so only the pair identifies an epoch's contents.
 */
public record Stamp(long generation, long epoch) {
  /** The empty state before the first epoch. It is committed by definition. */
  public static final Stamp ORIGIN = new Stamp(0, 0);

  // Written out, since a record's own are slow without the optimising compiler.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Stamp that && epoch == that.epoch && generation == that.generation;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(generation) + Long.hashCode(epoch);
  }

  @Override
  public String toString() {
    return "epoch " + epoch + " of generation " + generation;
  }
}
