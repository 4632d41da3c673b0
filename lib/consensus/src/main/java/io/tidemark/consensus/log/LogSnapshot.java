package io.tidemark.consensus.log;

/** The state machine's state after the entry at a position. */
public record LogSnapshot(Position position, byte[] state) {
  /** Stands for a state machine that has applied nothing. */
  public static final LogSnapshot NONE = new LogSnapshot(Position.START, new byte[0]);
}
