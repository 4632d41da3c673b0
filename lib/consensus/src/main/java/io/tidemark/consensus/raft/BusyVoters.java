package io.tidemark.consensus.raft;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Tells whether a voter's silence is due to work. The user of the log shares Raft's loop, and a
 * large record keeps each voter's busy in turn, so a new leader would only have the same work to
 * do.
 */
final class BusyVoters {
  /** Heartbeats come more often, also at rest. */
  private static final long SILENCE_NANOS = Duration.ofMillis(150).toNanos();

  private final Clock clock;
  private final Predicate<NodeId> isBusy;
  private final BooleanSupplier isShortOfCpu;
  private final Map<NodeId, Long> heardNanos = new HashMap<>();

  BusyVoters(Clock clock, Predicate<NodeId> isBusy, BooleanSupplier isShortOfCpu) {
    this.isShortOfCpu = isShortOfCpu;
    this.clock = clock;
    this.isBusy = isBusy;
  }

  void heard(NodeId voter) {
    heardNanos.put(voter, clock.nanos());
  }

  /** Asks only those that have fallen silent. */
  boolean includeAnyOf(List<NodeId> voters) {
    long now = clock.nanos();
    long excusedNanos = isShortOfCpu.getAsBoolean() ? Network.STARVED_SILENCE.toNanos() : 0;
    return voters.stream()
        .anyMatch(voter -> {
          long silentNanos = now - heardNanos.getOrDefault(voter, now);
          return silentNanos > SILENCE_NANOS && (isBusy.test(voter) || silentNanos < excusedNanos);
        });
  }
}
