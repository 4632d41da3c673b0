package io.tidemark.types;

import static java.util.Objects.requireNonNull;

/** A failure that a client sees, with the code that tells it what to do next. */
public final class SqlException extends RuntimeException {
  private final SqlState state;
  private final Origin origin;

  /** Where an error has arisen, if a gateway has to know more about that than its code says. */
  public enum Origin {
    STATEMENT,
    /** The upkeep of a view. The message may quote rows that the reader is not allowed to see. */
    VIEW,
    /** The check that a prepared statement still has the result that its client was promised. */
    REVALIDATION
  }

  public SqlException(SqlState state, String message) {
    this(state, message, Origin.STATEMENT);
  }

  public SqlException(SqlState state, String message, Origin origin) {
    // No stack trace: bad events and overload raise these at a high rate.
    super(message, null, false, false);
    this.state = state;
    this.origin = origin;
  }

  /** Refuses a construct by name. */
  public static SqlException unsupported(String construct) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  /** Reads what {@link #toText} wrote. */
  public static SqlException fromText(String text) {
    String[] parts = text.split(" ", 2);
    return new SqlException(SqlState.valueOf(parts[0]), parts[1]);
  }

  /** Returns the error as a value that can be stored or passed on. */
  public String toText() {
    return state.name() + " " + getMessage();
  }

  public SqlState state() {
    return state;
  }

  public Origin origin() {
    return origin;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
