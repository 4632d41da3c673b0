package io.tidemark.gateway.wire;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** An error after which the connection cannot go on. */
final class Fatal extends RuntimeException {
  private final SqlException error;

  Fatal(SqlState state, String message) {
    super(message, null, false, false);
    error = new SqlException(state, message);
  }

  SqlException error() {
    return error;
  }
}
