package io.tidemark.gateway.execution;

import io.tidemark.gateway.copy.CopiedRows;
import io.tidemark.gateway.copy.CopyInput;
import io.tidemark.query.Step;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * COPY FROM STDIN. The connection feeds the client's data to the reader before it goes on.
 *
 * @param room completes once the reader should get more
 */
public record CopyingIn(
    CopyInput reader, CopiedRows rows, boolean binary, Supplier<CompletableFuture<?>> room)
    implements Execution {
  @Override
  public Step next() {
    reader.finish();
    return Step.DONE;
  }

  @Override
  public String tag(long rowsSent) {
    return "COPY " + rows.count();
  }
}
