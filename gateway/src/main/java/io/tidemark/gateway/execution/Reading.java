package io.tidemark.gateway.execution;

import io.tidemark.query.Cursor;
import io.tidemark.query.Step;

/** A SELECT, which yields a cursor's rows. */
record Reading(Cursor cursor) implements Execution {
  @Override
  public Step next() {
    return cursor.next();
  }

  @Override
  public String tag(long rowsSent) {
    return rowsSent == 1 ? "SELECT 1" : "SELECT " + rowsSent;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
