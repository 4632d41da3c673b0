package io.tidemark.storage;

/** The disk cannot spare the space for an import. The store and the old replica are unharmed. */
public final class NoRoom extends RuntimeException {
  public NoRoom(String message) {
    super(message);
  }
}
