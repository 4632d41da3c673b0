package io.tidemark.storage;

/** The disk or the heap cannot spare the space for a segment. The store is unharmed. */
public final class NoRoom extends RuntimeException {
  public NoRoom(String message) {
    super(message);
  }
}
