package io.tidemark.gateway.execution;

import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.query.Cursor;
import io.tidemark.query.Step;
import io.tidemark.router.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query that is opened once it has been prepared elsewhere. */
final class LateCursor implements Cursor {
  private final CompletableFuture<Supplier<Cursor>> prepared;
  private final Snapshot snapshot;
  private @Nullable Cursor opened;

  LateCursor(CompletableFuture<Supplier<Cursor>> prepared, Snapshot snapshot) {
    this.prepared = prepared;
    this.snapshot = snapshot;
  }

  @Override
  public Step next() {
    if (opened == null) {
      if (!prepared.isDone()) {
        return new Step.Wait(prepared);
      }
      opened = CostlyCursor.open(snapshot, ClientFutures.result(prepared));
    }
    return opened.next();
  }

  @Override
  public void close() {
    prepared.cancel(false);
    if (opened != null) {
      opened.close();
    }
  }
}
