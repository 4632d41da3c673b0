package io.tidemark.worker.serving;

import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** The epochs that queries wait for until all replicas hold them. Safe from any thread. */
final class EpochWaits {
  private static final long PATIENCE_NANOS = Timings.DIRECT.silence().toNanos();
  private static final CompletableFuture<Void> REACHED = CompletableFuture.completedFuture(null);

  private final Clock clock;
  private final Predicate<Stamp> isWhole;
  private final Map<Stamp, Wait> waits =
      new ConcurrentSkipListMap<>(Comparator.comparingLong(Stamp::epoch));
  private volatile Stamp reached = Stamp.ORIGIN;

  private record Wait(long sinceNanos, CompletableFuture<Void> result) {}

  EpochWaits(Clock clock, Predicate<Stamp> isWhole) {
    this.clock = clock;
    this.isWhole = isWhole;
  }

  CompletableFuture<Void> reach(Stamp stamp) {
    if (isReached(stamp)) {
      return REACHED;
    }
    Wait wait =
        waits.computeIfAbsent(stamp, _ -> new Wait(clock.nanos(), new CompletableFuture<>()));
    // The last delta may have been applied meanwhile.
    return isReached(stamp) ? REACHED : wait.result;
  }

  /** Ends the waits whose epoch has come, or whose time is up. */
  void check() {
    waits.forEach((stamp, wait) -> {
      if (isReached(stamp)) {
        waits.remove(stamp, wait);
        wait.result.complete(null);
      } else if (clock.nanos() - wait.sinceNanos > PATIENCE_NANOS) {
        waits.remove(stamp, wait);
        wait.result.completeExceptionally(
            new SqlException(
                SqlState.CANNOT_CONNECT_NOW,
                "this serving node is catching up, and does not have epoch %d yet"
                    .formatted(stamp.epoch())));
      }
    });
  }

  /** Hears that the replicas may have lost epochs. */
  void forget() {
    reached = Stamp.ORIGIN;
  }

  private boolean isReached(Stamp stamp) {
    if (stamp.equals(reached)) {
      return true;
    }
    boolean whole = isWhole.test(stamp);
    if (whole) {
      reached = stamp;
    }
    return whole;
  }
}
