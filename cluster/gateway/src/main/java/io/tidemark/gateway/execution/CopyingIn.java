package io.tidemark.gateway.execution;

import io.tidemark.gateway.copy.CopyReader;
import io.tidemark.query.Step;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * COPY FROM STDIN. The connection feeds the client's data to the reader before it goes on.
 *
 * @param room completes once the reader should get more
 */
public record CopyingIn(CopyReader reader, Supplier<CompletableFuture<?>> room)
    implements Execution {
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
