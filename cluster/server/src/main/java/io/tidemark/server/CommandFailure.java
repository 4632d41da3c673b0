package io.tidemark.server;

/** A failure whose message tells the operator all that there is to know. */
public class CommandFailure extends RuntimeException {
  public CommandFailure(String message) {
    super(message);
  }
}
