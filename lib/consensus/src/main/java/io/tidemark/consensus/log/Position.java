package io.tidemark.consensus.log;

/** A place in the log. Of two logs, the one that ends at the greater position is the newer. */
public record Position(int term, long index) {
  public static final Position START = new Position(0, 0);

  public boolean isAfter(Position other) {
    return term == other.term ? index > other.index : term > other.term;
  }
}
