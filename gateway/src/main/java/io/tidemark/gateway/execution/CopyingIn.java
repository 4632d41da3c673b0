package io.tidemark.gateway.execution;

import io.tidemark.gateway.copy.CopyReader;
import io.tidemark.query.Step;

/** COPY FROM STDIN. The connection feeds the client's data to the reader before it goes on. */
public record CopyingIn(CopyReader reader) implements Execution {
  @Override
  public Step next() {
    reader.finish();
    return Step.DONE;
  }

  @Override
  public String tag(long rowsSent) {
    return "COPY " + reader.rowCount();
  }
}
