package io.tidemark.storage;

/** The epoch being read is no longer held by this replica. */
public final class EpochGone extends RuntimeException {
  public EpochGone(String message) {
    super(message);
  }
}
