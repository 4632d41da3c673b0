package io.tidemark.router;

import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps reads away from a worker for twenty times as long as it has let one wait. The waiting is
 * counted in the gateway's ticks, so a pause of the gateway itself is held against nobody for long.
 * Thread-safe.
 */
final class LateWorkers {
  private static final long PENALTY_NANOS = 20 * ClusterClient.TICK.toNanos();
  private static final long LONGEST_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;
  private final Set<NodeId> silent = ConcurrentHashMap.newKeySet();
  private final Map<NodeId, Long> avoidedUntilNanos = new ConcurrentHashMap<>();

  LateWorkers(Clock clock) {
    this.clock = clock;
  }

  /** Hears that a worker's answer is overdue. It counts as waited for until it gives any. */
  void awaits(NodeId worker) {
    if (silent.add(worker)) {
      penalize(worker);
    }
  }

  void heardFrom(NodeId worker) {
    silent.remove(worker);
  }

  void tick() {
    long now = clock.nanos();
    avoidedUntilNanos.values().removeIf(until -> until - now <= 0);
    silent.forEach(this::penalize);
  }

  /** The request may be lost, so even a worker that stays silent is tried again in the end. */
  private void penalize(NodeId worker) {
    long now = clock.nanos();
    long nanos = avoidedUntilNanos.getOrDefault(worker, now) - now + PENALTY_NANOS;
    avoidedUntilNanos.put(worker, now + Math.min(nanos, LONGEST_NANOS));
    if (nanos >= LONGEST_NANOS) {
      silent.remove(worker);
    }
  }

  boolean isAvoided(NodeId worker) {
    return avoidedUntilNanos.containsKey(worker);
  }

  /** Returns the first of the workers that is not avoided, or else the one that is the least so. */
  NodeId promptest(List<NodeId> workers) {
    if (!isAvoided(workers.getFirst())) {
      return workers.getFirst();
    }
    long now = clock.nanos();
    return Collections.min(
        workers,
        Comparator.comparingLong(worker -> avoidedUntilNanos.getOrDefault(worker, now) - now));
  }
}
