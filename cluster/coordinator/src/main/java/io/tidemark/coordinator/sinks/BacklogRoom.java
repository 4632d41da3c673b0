package io.tidemark.coordinator.sinks;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Chooses the backlogs that are deleted, because sources and writes would wait for the disks. */
final class BacklogRoom {
  /** The space of one backlog takes a while to come free, and may be enough. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final Set<RelationId> chosen = new HashSet<>();
  private long chosenNanos;

  BacklogRoom(Clock clock, WorkerHeartbeats workers) {
    this.clock = clock;
    this.workers = workers;
    chosenNanos = clock.nanos() - PAUSE_NANOS;
  }

  /** Takes the sinks whose backlogs may grow, by the ids of their first versions. */
  void review(Set<RelationId> sinks) {
    chosen.clear();
    if (sinks.isEmpty()) {
      return;
    }
    workers.diskHogs().stream().filter(sinks::contains).forEach(chosen::add);
    if (chosen.isEmpty() && clock.nanos() - chosenNanos >= PAUSE_NANOS) {
      workers.largestOnAShortDisk(sinks).ifPresent(chosen::add);
    }
    if (!chosen.isEmpty()) {
      chosenNanos = clock.nanos();
    }
  }

  boolean mustGiveWay(RelationId sink) {
    return chosen.contains(sink);
  }
}
