package io.tidemark.types;

/** A bug in Tidemark. The state that it touched must not be committed. */
public final class InvariantViolation extends RuntimeException {
  public InvariantViolation(String message) {
    super(message);
  }
}
