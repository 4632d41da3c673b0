package io.tidemark.client;

import io.tidemark.protocol.Outcome;
import java.util.concurrent.CompletableFuture;

/** Turns outcomes into futures' results. */
final class Outcomes {
  private Outcomes() {}

  static void complete(CompletableFuture<byte[]> future, Outcome outcome) {
    switch (outcome) {
      case Outcome.Done(byte[] result) -> future.complete(result);
      case Outcome.Failed failed -> future.completeExceptionally(failed.toException());
      case Outcome.Pending _ -> {}
    }
  }
}
