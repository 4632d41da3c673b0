package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** How a request ended, or that it is still under way. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Outcome {
  /** It took effect, with a result that depends on the request. */
  record Done(byte[] result) implements Outcome {}

  /** It had no effect. */
  record Failed(SqlState state, String message, SqlException.Origin origin) implements Outcome {
    public Failed(SqlState state, String message) {
      this(state, message, SqlException.Origin.STATEMENT);
    }

    public static Failed of(SqlException cause) {
      return new Failed(cause.state(), cause.getMessage());
    }

    /** Also keeps the error's origin, which decides how much of it a reader may see. */
    public static Failed ofRead(SqlException cause) {
      return new Failed(cause.state(), cause.getMessage(), cause.origin());
    }

    public SqlException toException() {
      return new SqlException(state, message, origin);
    }
  }

  /** It was accepted and takes long. */
  record Pending() implements Outcome {}
}
