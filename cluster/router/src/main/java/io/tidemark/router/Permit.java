package io.tidemark.router;

import java.util.concurrent.CompletableFuture;

/** Says whether a write that has had to wait may still run. */
@FunctionalInterface
public interface Permit {
  Permit LASTING = () -> CompletableFuture.completedFuture(true);

  /** Fails with the reason if the write must not be offered again. */
  CompletableFuture<?> renew();
}
