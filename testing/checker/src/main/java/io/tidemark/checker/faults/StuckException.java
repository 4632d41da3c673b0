package io.tidemark.checker.faults;

/** The cluster did not do what an operator asked of it. */
final class StuckException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StuckException(String what) {
    super(what);
  }
}
