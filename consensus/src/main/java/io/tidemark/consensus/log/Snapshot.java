package io.tidemark.consensus.log;

/** The state machine's state after the entry at a position. */
public record Snapshot(Position position, byte[] state) {
  /** Stands for a state machine that has applied nothing. */
  public static final Snapshot NONE = new Snapshot(Position.START, new byte[0]);
}
