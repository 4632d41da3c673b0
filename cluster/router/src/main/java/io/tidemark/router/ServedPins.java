package io.tidemark.router;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Pins from a serving node, whose holds do not keep an epoch on the workers. */
final class ServedPins {
  private ServedPins() {}

  /** Has the workers keep an epoch while a command pins it, and explains if that came too late. */
  static CompletableFuture<Void> take(
      long epoch, Lease lease, Supplier<CompletableFuture<Void>> command) {
    boolean isRecent = epoch >= lease.floor();
    Cluster.PinClaim claim = lease.claim(epoch);
    return command
        .get()
        .whenComplete((_, _) -> claim.close())
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                failure.getCause() instanceof SqlException e
                        && e.state() == SqlState.SNAPSHOT_TOO_OLD
                    ? tooLate(epoch, isRecent)
                    : failure));
  }

  private static SqlException tooLate(long epoch, boolean wasRecent) {
    return wasRecent
        ? new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "the pin of epoch %d reached the coordinators too late; try again".formatted(epoch))
        : new SqlException(
            SqlState.SNAPSHOT_TOO_OLD,
            "only this serving node still keeps epoch %d; call pin_epoch() first in the transaction"
                .formatted(epoch));
  }
}
