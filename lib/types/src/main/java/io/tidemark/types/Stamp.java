package io.tidemark.types;

/**
 * An epoch and the generation that produced it. A recovery raises the generation and uses the
 * numbers of the epochs that it rolled back again, so only the pair identifies an epoch's contents.
 */
public record Stamp(long generation, long epoch) {
  /** The empty state before the first epoch. It is committed by definition. */
  public static final Stamp ORIGIN = new Stamp(0, 0);

  @Override
  public String toString() {
    return "epoch " + epoch + " of generation " + generation;
  }
}
