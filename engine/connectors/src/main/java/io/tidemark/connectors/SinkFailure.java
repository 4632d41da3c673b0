package io.tidemark.connectors;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;

/** Says why a sink cannot send. Its message holds no secret. */
public final class SinkFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What to do about it. */
  public enum Kind {
    /** It may pass, so a new writer tries again. */
    PASSING,
    /** The target does not exist. A new sink is refused, and others wait for it. */
    MISSING,
    /** The same changes would fail again, so the sink stops until it is resumed. */
    LASTING
  }

  private final Kind kind;

  public SinkFailure(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  /** Finds the failure of a future. Anything unforeseen stops the sink, which loses nothing. */
  public static SinkFailure of(Throwable thrown) {
    Throwable cause =
        thrown instanceof CompletionException ? requireNonNull(thrown.getCause()) : thrown;
    return cause instanceof SinkFailure failure
        ? failure
        : new SinkFailure(Kind.LASTING, cause.toString());
  }

  public Kind kind() {
    return kind;
  }
}
