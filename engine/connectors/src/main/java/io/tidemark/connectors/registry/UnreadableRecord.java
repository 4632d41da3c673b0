package io.tidemark.connectors.registry;

/** Says why one record cannot be read. */
public final class UnreadableRecord extends Exception {
  public UnreadableRecord(String reason) {
    super(reason, null, false, false);
  }
}
