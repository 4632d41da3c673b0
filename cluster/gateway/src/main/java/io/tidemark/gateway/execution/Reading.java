package io.tidemark.gateway.execution;

import io.tidemark.query.Cursor;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import org.jspecify.annotations.Nullable;

/** A SELECT or an EXPLAIN, which yields a cursor's rows. */
record Reading(Cursor cursor, boolean explains) implements Execution {
  @Override
  public Step next() {
    return cursor.next();
  }

  @Override
  public @Nullable SharedResult shared() {
    return cursor.shared();
  }

  @Override
  public String tag(long rowsSent) {
    return explains ? "EXPLAIN" : Executions.queryTag(rowsSent);
  }

  @Override
  public void rest() {
    cursor.rest();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
