package io.tidemark.query.operator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Takes results out of futures. */
public final class Futures {
  private Futures() {}

  /** Returns the result of a future that is done, or throws its failure unwrapped. */
  public static <T> T resultOf(CompletableFuture<T> done) {
    try {
      return done.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
