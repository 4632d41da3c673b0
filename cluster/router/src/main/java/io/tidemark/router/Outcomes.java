package io.tidemark.router;

import io.tidemark.protocol.Outcome;
import io.tidemark.types.SqlState;
import java.util.concurrent.CompletableFuture;

/**
 * The outcomes of requests that got no answer, and the turning of outcomes into futures' results.
 */
final class Outcomes {
  static final Outcome.Failed UNKNOWN =
      new Outcome.Failed(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the cluster did not confirm the statement in time; it may or may not take effect");
  static final Outcome.Failed CANCELLED =
      new Outcome.Failed(SqlState.QUERY_CANCELED, "the statement was cancelled and had no effect");
  static final Outcome.Failed NO_LEADER =
      new Outcome.Failed(SqlState.CANNOT_CONNECT_NOW, "no leading coordinator answers");

  private Outcomes() {}

  static void complete(CompletableFuture<byte[]> future, Outcome outcome) {
    switch (outcome) {
      case Outcome.Done(byte[] result) -> future.complete(result);
      case Outcome.Failed failed -> future.completeExceptionally(failed.toException());
      case Outcome.Pending _ -> {}
    }
  }
}
