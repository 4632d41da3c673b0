package io.tidemark.types;

import static java.util.Objects.requireNonNull;

/** A failure that a client sees, with the code that tells it what to do next. */
public final class SqlException extends RuntimeException {
  private final SqlState state;

  public SqlException(SqlState state, String message) {
    // No stack trace: bad events and overload raise these at a high rate.
    super(message, null, false, false);
    this.state = state;
  }

  /** Refuses a construct by name. */
  public static SqlException unsupported(String construct) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  public SqlState state() {
    return state;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
