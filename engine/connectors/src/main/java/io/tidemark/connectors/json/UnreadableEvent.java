package io.tidemark.connectors.json;

/** Says why an event is rejected. */
public final class UnreadableEvent extends Exception {
  private static final long serialVersionUID = 1;

  public UnreadableEvent(String reason) {
    super(reason, null, false, false);
  }

  public String reason() {
    return String.valueOf(getMessage());
  }
}
