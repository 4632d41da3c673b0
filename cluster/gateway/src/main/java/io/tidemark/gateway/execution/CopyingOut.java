package io.tidemark.gateway.execution;

import io.tidemark.gateway.copy.CopyWriter;
import io.tidemark.query.Cursor;
import io.tidemark.query.Step;

/** COPY TO STDOUT: a cursor's rows, which the connection sends as lines. */
public record CopyingOut(Cursor cursor, CopyWriter writer) implements Execution {
  @Override
  public Step next() {
    return cursor.next();
  }

  @Override
  public String tag(long rowsSent) {
    return "COPY " + rowsSent;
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
